# Pending transfers in the connector

A connector keeps no state that another one needs. A reservation has two steps by two firms, so each step, its retry and the wait for the ending had to follow from the ledger alone.

| Question | Decision | Why not the other option |
| --- | --- | --- |
| How a firm opts in to instant payments | A flag in the registry, which it sets itself | A row in each payer's routing table lets a stale table settle payments that the payee wanted to screen, and needs 59 firms to edit a file |
| Waiting for an ending | One reader of the pending feed, with the latest 32 MiB in memory | A long poll for each payment needs 2,000 a second, and a validator allows a firm 64 |
| The payee's list | The open ones from the state, then the feed from that height, behind one cursor | The feed alone makes a new reader pass every ended reservation. The state alone cannot be awaited |
| That cursor | A position | The validator's cursor exists only for a whole page, and the ISO 20022 route delivers one message |
| An answer's ID | A hash of the reservation, the kind, the amount and an optional key | With only the reservation, a rejected post would block the correct one. With the void's reason, validators could guess that from the ID |
| A wrong preimage or amount | 400, and nothing is signed | The ledger's rejection takes a round, and shows the preimage |
| A retry of a reservation | `reserved`, also after its ending | A result at a position never changes. A pacs.008 has one step for its sender, so its retry gets the ending |
| A deadline that is too near | An error, and a final refusal only once the ledger has passed it | Another connector may have signed the same request while it was still far enough |
| The deadline of an instant payment | In the reservation alone | A transaction's expiry would cost a signature for each payment |
| A void's reason | Encrypted remittance text, as `AC04: text` | A new type of plaintext would be unreadable for the command line, and unwritable for a plain client |
| Finding the payment of a pacs.002 | Only by its key | The reference index has no open payment, and its update would be on the path of each answer |
| The daily limit | Charged at the reservation; the ending frees the rest | Charged at the post, the payee would decide whether the payer's limit holds |
| How a message asks to be queued | The parameter `queue_until` | `SttlmPrty` or a deadline alone would turn today's final `AM04` into a payment that settles hours later |
| The answer to a queued message | `ACSP` at once | A wait for the ending holds each request for all of `wait_ms`, and `PDNG` does not say that the ledger has the payment |
| A request's order in a queue | [Predecessors](predecessors.md). At first, one transaction a round, until one of its payments had settled at once | The balance does not show whether an earlier payment holds the queue back |

## Instant payments

`BenchmarkInstantPayments` ran for 10 s on three cores of a 32-vCPU AMD EPYC host with a load average near 30. Four validators, four connectors and the load shared them, over loopback. Each figure is of one run.

| The payee reads | Rate, round interval | p50 | p99 | CPU time for a payment: payer, payee, a validator |
| --- | --- | --- | --- | --- |
| Pages, first version | 2,000/s, 250 ms | 1.57 s | 1.98 s | 441, 498, 183 µs |
| Pages, first version | 1,000/s, 250 ms | 0.54 s | 1.12 s | 745, 506, 258 µs |
| Pages | 2,000/s, 250 ms | 0.65, 0.77, 0.81 s | 1.14, 1.22, 1.34 s | 397 to 424, 389 to 437, 138 to 163 µs |
| Pages | 1,000/s, 250 ms | 0.50 s | 0.85 s | 607, 413, 215 µs |
| Pages | 2,000/s, 2 s | 3.94 s | 5.00 s | 471, 416, 103 µs |
| One message a request, first version | 2,000/s, 250 ms | 7.8 s | 10.4 s | 494, 939, 216 µs |
| The same | 1,000/s, 250 ms | 2.3 s | 2.9 s | 702, 1,016, 296 µs |
| One message a request | 500/s, 250 ms | 0.50 s | 0.85 s | 904, 920, 402 µs |

- **The limit** is two blocks: 1.5 rounds at the median and 2 at most, plus two certifications. At 2,000/s the three cores are about 90% busy, and the rest of the wait is for them.
- **The audit log's syncs** were 13 to 15% of each connector. Their pause grows with the open payments, and was chosen for 2 s rounds, which keep eight times as many open. It is now 8 µs for each, instead of 1.
- **One message a request** is a chain of round trips, so its rate is bounded by the caller's latency, and not by the connector. Pages have no such bound.
- **What remains** is flat. The payee parses each message twice, for its delivery and to compare the answer's references, which is about an eighth of its time.

At 1c6bb216, `Pages` ran at 2,000/s for 20 s on a shared host of 32 vCPUs, whose load average was 45 to 70:

| Cores | Round interval | p50 | p99 |
| --- | --- | --- | --- |
| Any of the 32, one run | 250 ms | 0.49 s | 0.96 s |
| The same | 2 s | 3.3 s | 4.4 s |
| Four, two runs | 250 ms | 2.1 and 2.7 s | 3.6 and 4.4 s |
| Four, one run | 2 s | 4.2 s | 6.0 s |

Four such cores are too few: a run took about 110 s of CPU time with its start. A third run on them at 250 ms fell so far behind that a connector refused streams, and it failed.

## Idle polls

Each caller of `/v1/incoming` held one of the firm's 64 streams at the validator, and 4 MiB of the budget. Now `sharedfeed` has one long poll, whose page serves every waiting caller, and a request is charged for a page once it has one.
