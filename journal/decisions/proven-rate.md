# A sender is held back only by its quorum

**Problem.** `national-2000` carried 11,000 of 20,000 transfers/s. A share is the sender's own estimate of the capacity minus the others' load, so loss or one pause at the largest gateway's host
took its rate to a tenth of its need, for 8 s each time. On 24 hosts, one such pause cut an estimate from 29 to 11 MB/s while the quorum delay was 50 ms above its base a second later.

**Method.** `TestStudyNational` has 32 validators, hosts that pause for tens of milliseconds, half of the load from one firm, and a step from an idle ledger. Figures are from the simulator, one for each seed, unless they name real processes.
Runs are chaotic: drains differ by 2 s without a cause.

## Rules

| Rule | Before | After |
| --- | --- | --- |
| **Proven rate:** a sender may use twice the rate that a quorum last acknowledged, falling to nothing at 0.4 s of queue | 15% loss at the largest firm's hosts: 8,800/s, p99 52 s | 20,000/s, p99 2.0 and 1.7 s (with the next rule) |
| The same, alone | The starved host's p99: 6.0 to 7.2 s | 4.8 to 6.1 s |
| **Samples of up to 8 validators under a high load,** also on a contended CPU | p99 of the step to 20,000/s: 1.7 s | 0.82 and 0.95 s (with the previous rule) |
| **A backlog is the network's** only if its senders cause a quarter of the load, or in a drain | One host with 70% steal, later p99: 2.0, 2.0, 1.75 s | 1.3, 0.9, 1.8 s |
| **A drain restarts at up to 60% of the link's rate divided by the firm's validators,** and has a gain of 4 below that | `recovery-24`: 16.1, 16.5, 16.9 s | 13.2, 13.6, 13.9 s; shared links unchanged |
| **Batches of 16 KiB at short rounds** | 4,000/s with the fill time of 2,000 validators: median 470 and 615 ms, p99 675 and 850 | 460 and 590; 670 and 795 |

The proven rate replaced the rule that a far higher load ends the memory of a congestion. A faulty sender that claims a high rate can hide the network's backlog outside a drain, and so its loss signal; the quorum delay still counts.

## What 2,000 real validators then showed

One run of `national-2000` at 9ac67fbb carried 13,800/s. The simulator showed none of these, and the fixes have only unit tests.

| Finding | Rule |
| --- | --- |
| Queries go by stake, and the larger samples made that worse: the largest firm's validators received 11,200 to 12,500 packets/s, and ordinary ones 8,500 | Samples are spaced so that the largest validator gets 500 queries a second, down to one sample in 250 ms |
| A lasting backlog froze the base delay at its idle 112 ms, while a quorum took 400. Validators retried 96,000 transactions for 122,000 forwards | The base delay is measured while a third of the capacity is unused, and a forward's deadline is at least that of the spread |
| Two fallbacks refused the largest firm 118,000 times. By the code, refusals lowered their rate of submissions, so they forwarded their backlog at 200 kB/s | A validator that fills batches goes on until its backlog is gone |

## Not kept

| Option | Result |
| --- | --- |
| Larger samples by the bytes in doubt, or for old batches too | Gaps of 10 s on a short CPU; private batches were confirmed by chance |
| A gain of 2 in every drain | 2 to 4 s more on shared links |
| No memory of a congestion | Drains of up to 56 s instead of 26 on short queues |
| No bound by the link's rate | 15,100 and 16,300/s instead of 16,400 and 16,600 on 100 Mbit/s |
| No rule for surges | A step to 40,000/s had a p99 of 0.9 s instead of 3.2 in one seed, but a flood cost other firms 4.3 s instead of 3.6 in another. A surge now ends after two turns instead of five |
| A decaying maximum of the acknowledged rate | No gain, and one drain of 32 s |
| Returned transactions at the head of the queue | The p99 of a halt stayed at 25 to 26 s, because the half that a sibling owns still waits behind every owned one |

## Open

- `TestLossAtItsOwnHostDoesNotHoldBackTheLargestSender` passes on only 6 of the seeds 1 to 16 at fdbb6601, and on 5 at a31c8a43. The others have refusals, up to 13,150, or a p99 of up to 3.9 s. Four meet its first limit of 2 s.
  So an unrelated change can fail it. In the one timeline that was read, the slow transfers were those of the first 2 s after the step.
- The pinned seed 10 failed once, after an ignored batcher proposed batches that only it held. A sender now lists none of its own on trust while a request for acknowledgments is late.
- Real `recovery-24` drains in 14.3 s, against 10.0 s for 78705e4 (one run each, on a busy host). Senders wait 2 s for the first block, and the pacer stayed at 20 MB/s on a link of 31.
- Real `capacity-4` has a p99 of 3.2 s, against 2.5 s for 78705e4, all from the four seconds after the step. The host's load averages were 50 and 26. `national-12` has 0.76, 0.81 in its burst, and 0.75 s. Each is one run.

## Lost acknowledgments

In the failing seeds of that test, one batch's acknowledgments were lost while later batches were answered in time. Its age counted as a queue, and took the proven rate to nothing.
**A late batch that a later one has overtaken is now no sample,** except in a drain, where that cost about 1 s on shared links. The test then passed on 13 of 16 seeds instead of 10.
Counting a batch itself in its sender's rate gained nothing more.
