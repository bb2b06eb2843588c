# The Go client: joining, hedging and pacing

## Problem

Each call had its own retry loop, with one request for each call and a 5 s timeout as its only failure detector. A frozen
ingress validator gave a p99 of 7.6 to 13.8 s. In a halt every call repeated its request every 5 s, and a validator that took
all traffic spent most of its CPU on HTTP/2 streams of one transfer.

## Design

One dispatcher for each client owns all unresolved transactions. Three mechanisms replace the loop.

- **A window of unacknowledged bytes for each validator.** A refusal closes it to one transaction, and each acceptance
  doubles it. That one rule is the probe during a halt, the release after it, and the bound on refused work in an overload.
- **A probe of `/readyz` every 250 ms** while requests are open. It shows silence, and the height.
- **A hedge** when the validator is silent, or when a block had nothing for a request that was 2 s old nor for an earlier one.
  Hedges have a token budget.

## Options

| Question | Rejected | Why |
| --- | --- | --- |
| Sign of progress | A heartbeat line in each response | By estimate three more writes for each request. The probe costs 4 requests/s for each client and validator, at any load |
| | HTTP/2 pings | A missed ping closes the connection, and a caller's own `HTTPClient` has none |
| When to hedge | After a fixed 3 s | By reasoning: every transfer of a halt would be duplicated just before the drain |
| Retry budget | Tokens for every retry, earned by outcomes | They double once a round, so a 30 s backlog would take many rounds to return. The window doubles once a round trip |
| A waiting request at a validator that cannot deliver | 503 | A problem response promises that nothing was queued, and released clients report "no money moved" from it. It is `pending` with a code |
| Outcomes from another firm's validator | Confirmation by the firm's own | Most firms of the scenario have one validator, and it is the frozen one |
| | A receipt for each | It has every handoff. A Merkle path in the outcome and one verified header for each block suffice |

## Measurements

One host with 32 vCPUs, shared with other work (20 to 95% busy).

CPU of the validator that takes all of 4,000 transfers/s from four clients, among 4 validators; three runs each, alternating
with the old client and server. The figure includes the lab's link shaper.

| Join delay for each unresolved transaction | Cores, old | Cores, new | Ratio | p50 ms, old / new |
| --- | --- | --- | --- | --- |
| 8 µs | 2.01 to 2.11 | 0.90 to 0.96 | 0.45 | 1,398 to 1,503 / 1,308 to 1,335 |
| 25 µs | 1.84 to 1.97 | 0.53 to 0.57 | 0.29 | 1,349 to 1,376 / 1,311 to 1,354 |

I had sized 8 µs for one client, and forgot that four clients each join only their own share. In requests of 100, the
handler costs 18 µs a transfer, 11 of them for the signature.

`gateway-faults-64.json` reduced to 16 validators and 1,000 transfers/s, one run each. The table has the p99 while firm 0's
two validators receive but cannot send. With frozen validators it was 2.5 to 3.2 s in every run.

| Change | p99, s |
| --- | --- |
| First version | 13.3 |
| Only the latest attempt gets credit for an outcome, and such a hedge goes to another firm | 6.2 |
| The new data plane, which reports that it cannot deliver | 5.0 |
| That report also moves transfers to another firm, and the validator is avoided for 30 s instead of 5 | 2.4 |

Both failures were wrong guesses about evidence. A validator that cannot send still reports the outcomes that a hedge earned,
which looked like a draining backlog. And it looks ready again as soon as it has nothing to deliver.

With 22 validators and 4,000 transfers/s, the freeze of the three busiest ingress validators took both of firm 0's. Its client
hedged to the second, which was not yet known to be silent, and so spent its budget. The remaining transfers waited 5 s for the
probe's timeout. A hedge now goes only to a validator that has answered since the silence began. On seeds 1 to 3, the fault's p99
fell from 9.3, 8.9 and 6.1 s (host 73 to 90% busy) to 2.7, 2.9 and 2.9 s (68 to 80%). Free hedges from a silent validator were
rejected, because an overloaded one is silent too.

In the model of `client/model_test.go`, a 30 s halt at 500 transfers/s causes 75 refusals and no duplicate, and the held
transfers are back within 2 s. At four times the capacity, 20,000 transfers get 19,554 refusals.

The full scenario on a host with a load average of 300 certified about 2,700 transfers/s, and left 29,000 transfers that
a fallback had reported without an outcome at the client. By reading, their confirmation starved: the firm's own validator refused
every body over 2 KiB unread. A request with a transaction that may have been accepted now carries `Prefer: results`.
A second run on a host that was 99% busy resolved every transfer. Neither run says anything about latency.

## Repeated regional outages

With a region cut off repeatedly, firms with the Go client had a p99 of 15 to 32 s. The model reproduced that once it had
fallbacks and lag. Each figure is the worst latency in `client/fallback_test.go` or `dispatcher_test.go`.

| Cause | Case | Before | Change |
| --- | --- | --- | --- |
| Only a probe under load read the trusted header | Idle for 12 s, then the validator stops | never resolved | A background read every 10 s, through a fallback if need be |
| Hedges had a budget of 0.2 for each transfer, and one outage spends 2.5 s of traffic | 8 s outages every 11 s at 1,000/s | 10.5 s | A hedge is free if its source has failed or its target is known to deliver |
| A validator that catches up reports outcomes, which counted as progress. A cut-off own validator outranked a fallback that had recovered | The same, then 4 blocks of lag | 18.8 to 20.3 s | Compare heights; four classes, with a present fault last |
| Hedges went to one successor after another | Two and three mute validators of four | 8.5 s; 53.6 s | Divide them among all candidates, and then use one that delivered |
| One outcome without a proof tied the transfer to the firm's own validators | A fallback omits proofs | 58.5 s | Those come first only while one works |

All cases are now under 7 s. The changes were made together, so the table attributes each case by reading. Two mute validators repeat under 600
transfers again; the limit had been raised to 1,024 to admit the chain of successors. The age at which a block should
have a request was a fixed 2 s, which is too long for the second hedge on a fast network and too short under 300 ms of jitter.
It now follows the lowest recent latency. A fallback's height counts only with its certificate, or it could draw all traffic to itself.

The client sees a mute validator only at the first block that has nothing from it. With a 1.5 s cutoff, that can mean 7.5 s, so the
validator's own `unavailable` must come first.

## Shared signatures

| Question | Rejected | Why |
| --- | --- | --- |
| A transfer that would be refused, in a shared transaction | Leave it to its certified rejection | `Send` would use up the ID or not, depending on timing. `Prefer: all-valid` costs the others one round trip |
| A cancelled call | Always report an unknown outcome | While no validator can hold the transaction, signing the others again keeps the refusal definite |
| Order across transactions | Send them together and rely on the validator's queue | Nothing in the protocol keeps that order across requests or a failover |
| The wait | 100 ms for a busy caller | It adds to every payment of the tail. 20 ms already gives 16 to a signature at 800/s |

## Refused transactions

They have their own queue, oldest call first, and each request has room beyond the window for other calls. [The bug's entry](../bugs/sender-refused-call-blocks-later-calls.md) has the options.
