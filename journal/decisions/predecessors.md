# Predecessors

**Problem.** The ledger ordered transfers only inside a transaction of 64 KiB. So an underfunded request of 5,000 pacs.008 took 45 rounds, and a funded one lost its order if
[another sender emptied the account](../bugs/connector-order-with-another-sender.md). That note has the attempts without a protocol change.

## The rule

A transaction may name an ID of its firm, and takes positions only once that ID has one. The ledger keeps no new state: the ID index answers for earlier blocks. The other options were rejected by reasoning, and not built.

| Question | Decision | Why not the other option |
| --- | --- | --- |
| What is named | An ID | A transaction's hash needs a row of its own to outlast its block, and differs between two connectors that send one request. If it counts only inside a block, a slow link carries one transaction a round |
| Order in a block | Successors follow all other transactions; each time, the first that is ready | Skipping an early one breaks most chains, because batches are unordered. Executing it right after its predecessor needs a lookup for every plain transfer |
| A successor in an earlier block than its predecessor | Skipped and pruned; the sender repeats it | Holding it needs state, limits and an expiry in the ledger |
| How it is repeated | With another nonce | The data plane ignores bytes that a recent block has listed, and a deadline fixes the expiry |
| Operations and groups | No predecessor | The registry is then final before the first successor. A group's approvals do not cover it |

A transaction without a position makes no other one ready, so the pruned block has the same order. Successors use the same plans and parallel steps as other transfers. A batch is split into parts when it is prepared, so a plain transfer has no further check.
Rows no longer follow their batches, which pruning, proofs and the archiver had assumed.

A faulty proposer can only delay a chain: each block that has its next transaction advances it. A faulty sender's cycles and unknown predecessors take no position and no disk space. They cost no allowance either, and only the API's and data plane's shares bound them.

## The connector

`ordering.Chain` submits all transactions at once. If one has no outcome a tenth of a round after its predecessor's, it signs the rest again. It repeats only after progress, so at most once for each transaction.

- **An ID that was paid earlier is no predecessor,** because its successor could overtake the rest of that transaction. One lookup of the request's IDs precedes the chain. Two connectors with the same request may split it differently, and each ID still follows all earlier ones.
- **A transaction that expires or is refused** leaves the later payments `pending`, and a retry continues them.
- **If the lookup or a signature fails,** one transaction goes, which is exact too.
- The rules for queue order are gone. The prediction from the balance remains for version 4, and for the payments behind one that is pending for a cause of its own.

## Measurements

5,000 pacs.008 from one account, with four validators in virtual time, which counts no CPU time. Five requests in a row at different phases of the round; the first includes the connector's start.

| Round interval | Funds | Before | With predecessors |
| --- | --- | --- | --- |
| 2 s | A fifth | 91.6 to 94.4 s | 0.8 to 5.0 s, median 1.3 |
| 2 s | All | 1.2 to 3.0 s, median 2.4 | 0.8 to 5.0 s, median 1.3 |
| 250 ms | A fifth | 11.7 to 12.3 s | 1.1 to 2.3 s, median 1.4 |
| 250 ms | All | 0.65 to 1.5 s, median 0.85 | 1.2 to 2.4 s, median 1.6 |

**Cost.** At 250 ms, 3 MB take several rounds to spread, and the rest of a chain is sent again whenever a block has a successor without its predecessor. So the request takes five to ten rounds, and a funded one about twice as long as before.
A proposer that leaves a batch out until it can list the predecessors would avoid that. A delay of 50 ms instead of 200 changed the medians to 1.1 and 1.2 s, but not the worst case, and would repeat more chains whose outcomes come from distant validators.

**The review** made the delay a tenth of a round. For 5,000 funded JSON payments at 250 ms, in virtual time, 30 requests took 0.85 to 1.87 s, median 0.87, against 1.11 to 1.50 s, median 1.35, with 200 ms.
Both upload 2.2 times the request's bytes. A delay of 400 ms uploads 1.3 times, and takes 1.6 s. One HTTP request for the whole chain did not prevent the skips, so the batches overtake each other after the API.
It also fixed two bugs:

- A repetition signed a later transaction again after a validator had refused it. The connector had already released its charge to the daily limit, and it then settled. A repetition now ends before it.
- A repetition cancels a submission, which leaves its IDs unknown in the client. Such an ID stayed in memory for at least 12 minutes after its position: about 4,000 for each request above, and now none.

A block of 100,000 plain transfers on one core (`BenchmarkPruning`, six alternating runs on a shared host) took 75 to 93 ms before and 76 to 91 ms after.

## One request at a time

At 250 ms the request still took up to nine rounds. A trace of its submissions showed why: the chain is 3.5 MB, and so four concurrent HTTP requests, which reached the validator's queue in any order.
If the first came last, blocks skipped everything before it. Now the client sends each request of a call with successors once the previous one is acknowledged, or has ended.

5,000 pacs.008 from an account that covers a fifth, with four validators in virtual time and 250 ms rounds. The requests are 10 s apart, at different phases of the round. Each kept its order, except in the last row.

| Variant | Requests | Median | Slowest |
| --- | --- | --- | --- |
| Concurrent requests, `GOMAXPROCS` 4; 2; 1 | 20; 15; 20 | 1.06; 1.66; 0.92 s | 3.51; 2.33; 1.50 s |
| **One at a time,** `GOMAXPROCS` 4; 1 | 20; 20 | 0.85; 0.86 s | 1.26; 1.26 s |
| Concurrent, with 40 ms before each request to the validator | 20 | 1.63 s | 2.69 s |
| **One at a time,** with those 40 ms | 20 | 1.14 s | 1.51 s |
| One at a time, and a repetition after 1.5 rounds instead of a tenth | 15 | 0.97 s | 1.96 s |
| One request for the whole chain | 15 | Refused: its body exceeds 4 MiB | |
| No chain and no order | 15 | 1.00 s | 1.42 s |

With processes on four shared cores, the funded pacs.008 of `BenchmarkRecalls` took 1.07, 1.28 and 2.04 s before, and 1.39, 1.04 and 1.27 s after, alternately. That difference is within the noise.
The connector had one validator in every run. With several, the client spreads the requests among them, and their batches can still overtake each other.

**The target of three rounds is missed at 250 ms:** the median is 3.4 rounds and the slowest 5, the same as without any order. An idle data plane starts at 5.5 MB/s of shards (`minExcessLoad`),
which a link of 100 Mbit/s carries. So the bytes alone take over 0.6 s, and their last block follows. Three rounds need fewer bytes for a payment, or a higher initial rate.

## Large returns and retries

A chain is signed whole before it is submitted, and each return needs a proof. With 8 workers and a round trip of 40 ms, 5,000 proofs took 25 s of the request's 30 s wait, also in the retry of a settled message, which then looked up each conflict.
So every attempt left about half of the returns PDNG. The proofs now use all 32 permits, and a bulk lookup first finishes the payments that have a position.
`NewChain` keeps its own lookup, because an ID may get a position while the proofs are read.
The first lookup has a timeout of 5 s. With 15 s each, two lookups without an answer took the whole wait, and all of 300 new payments were `pending`.

Seconds for 5,000 payments at 40 ms, one run each:

| Request | Method | Without chains | Before | After |
| --- | --- | --- | --- | --- |
| pacs.004 | Processes on a shared host, 1 s rounds | 41.4 | 64.3, with 3,221 PDNG | 43.6 |
| Its retry | The same | 47.5 | | 33.5 |
| Retry of pacs.004 | Virtual time | | 62.8 | 31.4 |
| Retry of pacs.008 | Virtual time | | 6.5 | 0.08 |
| Retry of JSON | Virtual time | | 6.4 | 0.04 |

About 31 s of each pacs.004 were two reads of each original, before the wait begins. A return now keeps the transfer that its search found, without the reference.
In virtual time at 40 ms, one run each, that took the pacs.004 from 39.6 to 33.6 s, and its retry from 31.4 to 25.1 s. The remaining 25 s are the first read, by the 8 workers that bound a request's parsing.

**Bulk lookups have 16 permits.** A request with chains on 100 accounts had started 100 at once, and a validator allows a firm 64 lookups and proofs together.
They do not share the 32 permits of returns: a validator ignores `Prefer: recent` in a bulk lookup, so those that wait for an unreachable archive would stop every return.
Sixteen such lookups still delay the other chains of that connector, until their timeouts.
