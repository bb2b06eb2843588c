# Rounds on busy hosts

**Problem.** In `national-2000`, 250 ms rounds took 601 ms, with 2 executions a block. 16 of 33 rounds needed a later committee step, and blocks grew with the rounds.

## Where the time goes

A round has two executions in series: the proposer's, before it can send its priority, and then each voter's. Both grow with the previous round's length, and hosts differ several times in their speed.
So the best priority often arrives while the committee votes, which splits it. With a sixth of the stake lagging, step 0 expects 42 seats and needs 30, so a small minority makes it fail.

**Eight validators on four cores do not reproduce this.** At 13,000/s and 91 to 94% busy cores, rounds kept 250 ms, and the median prepare vote left after 162 to 172 ms. The means were 10 to 12 ms for a build, 13 to 22 for
missing batches, 9 to 13 for an execution, 4 to 6 for saving a vote, and 2 to 3 for the lateness of the consensus goroutine's timer. Rounds slowed only at 99%.

The model does: `BenchmarkHosts/instant-wan-2000 -validators 72 -hosts 72 -packet-time 400us -stall-share 0.42 -execution-share 0.1 -silent-share 0.15 -rounds 150`. It has 511 ms rounds and 2.0 executions, but only 21% of later steps.
Its executions do not compete for the CPU. Its seeds fall into two groups, near 400 and near 800 ms, for this reason: the measured message delay includes the proposer's build. Above 400 ms it counted as a queue on the links,
so rounds started only on a lock. Their larger blocks then kept the delay above 400 ms.

## Kept

Cells are the mean interval and the mean p99 of the wait, in ms.

| Change | Seeds 1 to 12, which chose the rules | Seeds 13 to 52 |
| --- | --- | --- |
| Before | 511; 2,248 | 595; 3,000 |
| The test for a queue subtracts the local execution time | 456; 2,270 | |
| And a verified split starts step 1 after a quarter of its timeout | 432; 1,932 | 535; 2,796 |

The interval is shorter in 30 of those 40 seeds, and the p99 in only 21. Three stay above 1.5 s. A local execution's time includes its wait for batches, so it can hide a real queue; on saturated links a block took
464, 828 and 1,227 ms instead of 474, 832 and 1,224, at 200, 300 and 400 µs a packet and in 8 seeds. At 2 s rounds, the p99 of the `loaded` profile fell by 18 to 149 ms in 10 of 10 cases. Other profiles moved both ways.

**The lab shows no gain.** In three alternating runs of those eight validators, 65 to 85% busy, the p99 was 802, 757 and 790 ms before, and 981, 772 and 831 after. One round of about 170 used step 1 on each side. Nothing ran at full size.

The early step needs protocol version 5. Under version 4, with a slow disk, it left the mean interval of 150 seeds at 16.7 s, and 12 instead of 9 of them exceeded the 20 s of `TestLedgerAdvancesWithSlowQuorumUnderVersion4`, among them one of its five.

## Not kept

| Option | Result |
| --- | --- |
| Step 1 at once on a split | The same gain, but twice the second steps at light load, and 2 to 4% more time on saturated links |
| A minority of a sixth of the threshold, instead of a third | 437; 2,179 |
| A proposer stays silent if its build ends after the first votes | 450 instead of 495 ms, without the first change. The gain comes from a shorter priority timeout: with late priorities still sampled it is 546. Without those samples, fast faulty proposers could keep that timeout below every honest build |
| Step 0 ignores priorities that arrive after its start | 456 instead of 460 ms, with more second steps |
| A proposer that is short of CPU time waits as a runner-up | 447 instead of 460 ms, which is within the noise |
| Later validation of displaceable proposals | 1.65 executions instead of 2.06, but 563 instead of 460 ms |
| Immediate validation, later validation of the second proposal, or no longer timers when short of CPU time | No gain beyond the noise |
| Signature workers pause during an execution; the caller of `parallel.Run` also works | With modes alternating each second in two lab runs, an execution took 12.6 and 9.2 ms without, 12.4 and 8.8 with the first, and 11.1 and 8.2 with both. The prepare vote was no earlier |
| Signature workers on locked threads at nice 5 | A median of 6.6 s against 0.8 to 3.8 s, in single runs on saturated, shared cores. A descheduled thread keeps its Go processor, and the collector waits for it |

## What is left

A proposer could send its manifest and timestamp before it executes, so that both executions run at once. That needs a new message.

## Outcome

Both changes (commit 2ce137dc) are removed again. The lab's p99 was higher with them in all three pairs, and the joint simulator's test of dead siblings had a p99 of 4.9 s against its limit of 3.5 s.
Only the model of loaded hosts showed a gain. The two serial executions of a round remain the next thing to try.

## What the second execution costs

In `national-12`, one run of 15 s on a host that was 90% busy, three validators took 8 to 10 ms for an execution, and 14 to 21 ms to obtain a proposal's batches. A certificate took 248 ms.
In one run of `national-2000`, the median validator took 10 ms at 14,000/s, and 51 ms in the overload, whose rounds took 670 ms. So an earlier manifest would save 4 to 8% of a round. It was not built.

## A round of about 3 s without a fault

`BenchmarkHosts/instant-wan-2000 -validators 60 -hosts 60`, with stall shares of 0.3 and 0.4, had one such round in 18,000, of 2.8 s. Its first committee had over 60 seats, and gave two blocks a quorum.
The prepare votes divided 52 to 46%, so the period ran until its timeout. That probably explains the round of 3.6 s in one run of `instant-failure-32`, whose votes split in 45% of a later run's rounds. Nothing was changed.
