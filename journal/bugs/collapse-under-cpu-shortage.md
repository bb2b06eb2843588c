# The collapse under a shortage of CPU time

**Found by** a model tester, with `thousand-one-host` (seed 831000755), `short-of-cpu-200` and `repeated-partitions-131`: blocks stopped for 13 to 111 s, and most transfers got no outcome.

## Cause

Without load, 200 validators on 3 cores still certified a block every 2.5 s, so consensus was not the feedback. With load on 5 cores, the metrics showed this sequence:

1. Once latency passed 5 s, clients retried at other validators, and each validator collected copies.
2. Each timeout assumed loss. Forwards missed their deadline, shards were repaired, batches were evicted and sent again, and a sender probed every validator four times a second.
3. Each validator then sent its own batch. A window is at least one batch, and a turn counts only the recent senders, so the batches went from 4 to 15 a second and the bytes to over three times the load.

After a partition, the third step needs no shortage: all validators release their copies at once, and cause one.

## Fix

- Timeouts grow with the lateness of the process's own timers (`cpuShortage`).
- A small sender that is short of CPU time, and a holder of other firms' copies after a halt, only forwards, within a window (`forwardWindow`). A forward ends when that validator has validated its batch,
  so the load follows the receivers' speed with no further message. Forwards pause during a late round.

Not built: running the whole core on a slower clock, which would still leave one batch for each of a thousand senders; and turns for self-batching by block height, which the forwards make unnecessary.

| Step, on a busy host, one run each | Result |
| --- | --- |
| 6024621, `short-of-cpu-200` on 5 cores | 15,000 of 22,000 unresolved, and a block every 10 to 20 s |
| Stretched timeouts and the window, load cut to 30 s | All resolved; p99 22 s. The two were not measured apart |
| The window only while the CPU is short; 40 validators with the first four partitions | The first drain took 61 s: the release precedes the shortage, and a deadline for an idle CPU kept the windows at one transaction |
| The window also for copies after a halt, with the longer deadline | 26 s |

A transaction that was certified through catch-up was forwarded for ever at first, because only a build had dropped it. The window now asks the ledger before each forward.

## Results

Commit 7d6b891, one run each, with the scenario files unchanged. docs/performance.md has the figures. The four runs of `short-of-cpu-200` ran side by side on separate cores, and three had a
gap of 23 to 26 s, d6fd23a's two included; the shared disk is the suspect. On 4 cores d6fd23a also resolved every transfer, with a p99 of 50 s. It was not run on 3.

**Not met:** on 3 cores, where consensus alone needs about all of the CPU time, 4,940 transfers had no outcome 60 s after the load.

**Cost.** While the CPU is short, a faulty batcher delays its forwards for longer: in the simulator, 30% of stake that drops forwards gave a p99 of 13 s against a usual 5 s. With all of this release's fixes, `byzantine-120` had
a worst firm's p99 of 4.8 s and `wan-64` a p99 of 3.0 s, in one run each and with no violation. Earlier runs had 6.4 to 7.5 s and 2.7 s. They did not alternate, so neither difference is established.

**Tests.** `TestWorkShrinksWhileTheCPUIsShort`, whose mutation `response_to_cpu_shortage` shows the collapse; `TestRetryCopiesOfOtherFirmsLeaveThroughTheForwardWindow`, which fails without the rule for halts.
