# A second attempt to get a wrong answer

A model that wrote none of the code used the connector and payment files as a member firm would, on development networks of protocol versions 2 and 3.
Each finding has a test that fails without its fix.

## AM04 after a resubmission

A pacs.028 at a connector whose validator lagged got `RJCT AM04` after another connector had answered the resubmission with `ACSC`. So did one that came while the resubmission was in flight.

| Option | Verdict |
| --- | --- |
| The caller states its last resubmission | Exact, and kept. But a status request from a firm's standard software has no such parameter |
| `PDNG` for every `AM04` | The commonest rejection would never be final |
| **Read again after a block whose timestamp follows the request** | Sees every resubmission that had settled, and normally one in flight. It costs a round, only for `AM04` |

A resubmission that is held for longer, as at a connector that is cut off, still needs the parameter. A plain retry of the message keeps its rejection by design, also after a resubmission has settled.

## One route for two kinds of key

`GET /v1/payments/1001` said `settled` for a JSON payment that never arrived, if a message had the `TxId` 1001. Only `detail` told.

| Option | Verdict |
| --- | --- |
| A parameter for a `TxId` | The bare route would again give 404 for a `TxId` |
| Refuse a JSON key that is a `TxId` | A lookup for each payment, and released keys would stop working |
| No outer `status` | A caller's last branch may take that for a rejection |
| **The outer status is `pending`, and `message` has the message's outcome** | Both readings are true |

## A refusal that ec07d0b lacks

With the ledger halted, six kinds of message were sent to a connector of ec07d0b and to a new one. The new one said `RJCT`, and all six then settled. A connector cannot see its firm's other
connectors, so no delay after its own start is a bound. Every connector must be upgraded before protocol version 3, so these refusals are `PDNG` until then. The cost: on version 2, such a message gets no final answer.
Missing elements and malformed text stay final, because ec07d0b has the same checks. A message with status 400 can still settle there; that status says nothing about an earlier request.

## Data of other accounts

The refusals of a return were computed before the token's accounts were checked. They named the original's accounts and currency, and confirmed a guessed amount, even to a token without the right to return.
`id_conflict` named the other payment's result and position, and `/metrics` had the balances of `--low-balance`. A token still learns that a key is in use, or that a payment to another account exists.

A wrong guess: that a refused group would release the daily charge of the same leg in a group that settles. A leg's fingerprint covers its group. The test stays.

## Payment files

| Input | Before | Now |
| --- | --- | --- |
| `--file a.csv --file b.csv` | Only the second was paid, with status 0 | Refused |
| A row commented out with `#` before its key | Paid | Refused if other rows have no `#`, unless it is quoted or a total confirms it |
| A batch name with a typographic dash or apostrophe | Paid again | The same batch, so refused |
| Next month's undated payroll under the employees' UUIDs, without `--batch`, with a new employee | Only that row was paid, with status 0 | Needs `--new-rows` if the latest result is over 12 hours old |

For the last, a record for every file of UUIDs would be exact, but no such file could then resume on another machine without confirmation. Within the 12 hours, the two cases cannot be told apart.
Refusing every repeated flag was tried first; the project's own tests override `--to` that way, and for one transfer the output shows what was paid.

## Envelopes

An `AppHdr` with `COPY`, or a second `Document`, inside a transport element such as `PyldDesc` was ignored, and the message paid. Both are refused.

## What held

- 16 messages were resubmitted at two connectors, which were killed in turn while one's validator paused. Each settled once, and none got `RJCT` afterwards.
- A token with a daily limit of 20 spent 20 through JSON, pacs.008, pacs.009 and groups, concurrently and across three kills.
- 142 variants of two paid files, and 60 of a pacs.008 and a JSON payment, paid nothing again.
- The promise check's connector workload had 0 violations in 14,975 requests, with seed 7731.

## A later audit

| Input | Before | Now |
| --- | --- | --- |
| `daily_limit=USD:5000000` wrapped onto its own line of the token file | The token had no limit, and that text was a secret with every right, with no error | An error, which also disables the token before it |
| Before version 3, a bare message with a repeated attribute or another declared encoding | Status 400, although ec07d0b pays it | `PDNG` with `FF01`. A document beyond the parser's new limits, such as 64 attributes, still gets 400 |
| A receipt, in Go or TypeScript, with only the genesis | Valid, also from retired keys | No verdict without an explicit option, as in the command |
