# Final answers, order and limits in the connector

## Which answers are final

Reviews of ec07d0b found refusals that were followed by a settlement. Each came from a fact that one connector or validator saw, while another held the same payment.

| Where ec07d0b answered | Depends on | Now |
| --- | --- | --- |
| A position and result | A certified block | Final |
| `id_conflict` after reading and decrypting the first transfer | A certified block | Final |
| `id_conflict` for an open payment with other content | This process | `pending`, `key_in_use` |
| A validator's `unknown_debit_account`, `unknown_credit_account` or `currency_mismatch` | One height; for a message also the routing table | The validator is asked to queue it, so the ledger rejects it. `pending` if it refuses all the same |
| `unknown_original`, original not found | One validator's height | `pending` |
| `unknown_original` or `currency_mismatch`, original settled and different | A certified block | Final |
| `no_encryption_key` | One reading of the registry | `pending` |
| 400 and 413 | The request alone | Final |
| 202 | | 503, because a generic client takes 202 for paid. The Idempotency-Key draft's 409 was not taken: released callers read it as final |
| `GET /v1/payments/a//b`, redirected to the key `a/b` | | 400 |

Making unknown accounts `pending` was built first. It was safe, but a typing error then had no end, and the same payment was `rejected` whenever it happened to share a
transaction. Certifying the rejection gives one answer in both cases, and costs the key.

A token's refusals (403, 429) are problems of the request, like 401, and never a payment's status: another token or connector may have paid. They, and the refusal of an
ambiguous key, come after a lookup, so a retry still gets its outcome.

## Order

The ledger orders transfers only inside a transaction of 64 KiB, and ec07d0b sent a batch's transactions from concurrent goroutines.

| Option | 10,000 payments with customer data | Order |
| --- | --- | --- |
| One transaction in each round | About 50 rounds, by calculation | Always |
| All in one request | One round | Lost by any retry, failover or loss |
| Predict each result from the balance, and send the settling ones and then the others | Two rounds | Wrong for a retry, whose settled payments the balance already shows |
| **The prefix that the funds cover at once, and the rest one transaction in each round** | One round if funded | The results of the order, unless another sender empties the account within that round |

The last was built. The prefix allows for this connector's other open payments from the account. Closing the remaining gap takes a ledger rule that lets a transaction name its predecessor.

## Daily limits

The ledger does not know tokens, so a limit needs local state. The audit log had to be synced before signing anyway, so the totals are derived from it, with a snapshot every 10 s.

Counting each ID once would need all of a day's IDs in memory: 350 million at the peak. Instead every attempt is charged, and released if it was rejected, was sent nowhere, met another
attempt's ciphertext, or settled at a height that was known before it was accepted. Only charges without a final outcome are kept by ID, so the retry after a crash is free. A request
that does not fit looks its payments up before it is refused. Every doubt leaves the charge in place.

A total shared through the ledger, by account, would hold for two connectors, but not for two tokens of one account. It was not built.

## Resubmission after AM04

A rejected ID keeps its position, so a resubmission needs another. A random one could pay twice. Attempt n has the hash of the first ID and n, and is signed only after
attempt n - 1 has a certified `insufficient_funds` with the same content. A payee cannot see rejected attempts, and looks up every possible ID, so there are only three.
