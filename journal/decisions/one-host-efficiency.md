# 1,000 validators on one host

## Problem

`thousand-one-host` gives each validator 32 ms of CPU time a second. It had failed with 43% of transfers unresolved, an
interval of 8.9 s and 139 MiB. Its only profile was of the collapsed state, which shows retries and not their cause.

## Roofline

Estimated from the unit costs, for one validator at 200 transfers/s:

| Work | ms/s |
| --- | --- |
| 200 transaction signatures, in batches of 30 to 50 | 4 to 6 |
| About 50 committee votes and 5 priorities a round, at 150 to 190 µs | 4 to 5 |
| Two BLS signatures, two aggregate checks and two draws a round | 2 |
| 330 datagrams sent and received, at 10 to 15 µs | 3 to 5 |
| Ledger, and five fsyncs a round | 2 |
| Sum, without wake-ups, page faults or garbage collection | 15 to 20 |

The 31 validators of a core do the same work at the same time, so each millisecond on a round's critical path is 31 ms
of latency: about 300 ms for the committee's votes and 100 ms for the aggregates. The network floor is 3.73 s, so the
best p99 is about 4.2 s. The result is 24 ms/s.

## Method

Most rows are of a model: the scenario with 250 validators on an 8-core virtual machine, 24 or 30 s of load, one run each.
Two such machines differed by about 10%, and one varied between 62% and 79% CPU for nearly the same code within
minutes. So a difference of a few points is not established. Rows of one comparison ran back to back on one machine.

Without load, the model already used 70% of the CPU: 15 points for committee votes, about 8 for BLS, 7 in Go's
scheduler, 5 in its monitor thread and 18 in the transport. With load it collapsed.

## Changes

| Change | Measured on | Before | After |
| --- | --- | --- | --- |
| Timer slack of 4 ms | Model, no load | 70% CPU | 57% |
| `SCHED_BATCH`, 10 ms slice | The same | 57% | 51% |
| Reed-Solomon work buffers | Model, with the above and a fixed 20 ms poll | p99 14.9 s, 99% CPU, 64 MiB | 4.5 s, 86%, 39 MiB |
| Slack 8 ms, slice 20 ms and poll 40 ms, together | Model | 86% | 77% |
| Poll interval that follows contention | Model | 89%, p99 4.56 s | 79%, 4.31 s |
| One copy of a committee vote under contention | Model, votes received in a round | 142 | 69 |
| No write-back below 768 KiB | 1,000 validators | Ledger stopped for 45 s and more | No stop under load; shorter stalls remain |
| One batcher and 250 ms batches at light load; lazy minority votes | Overloaded model | 521 batches, 187 retries | 159 and 98 |
| Doubled step timeout under contention | Model with 300 validators | p99 10.5 s | 6.1 and 9.0 s |
| The last two rows together | 1,000 validators | p99 8.6 s, 91% CPU, 599 batches in 40 s | 4.53 s, 75%, 241 in 60 s |
| An fsync leaves `SCHED_BATCH` | Model, six pairs of runs, mean time to save a vote | 47 to 102 ms | 14 to 51 ms |

The changes inside one row were not measured separately. The 1,000-validator comparisons also differ in their warm-up and in
other work on the host. The fsync change did not move the model's p99 consistently, and one run with it had 10.7 s.
Repeating a forward at a live batcher is part of all rows from the batch row on; alone, its gain was within the noise.

## Full runs

One run each, in order. All had no violation, certified every transfer, and used 73% to 76% of the CPU and 60 to 64 MiB.

| Version | p99 | Mean interval | Cause of the tail |
| --- | --- | --- | --- |
| Without the fsync change | 4.91 s | 1,948 ms | An fsync queue at start-up, whose lost rounds were made up inside the window |
| With it | 5.59 s | 2,003 ms | Four blocks left out about 1.3 s of batches, which matches economy mode's proposal delay |
| No such delay in a light network | 8.29 s | 1,998 ms | Four rounds needed step 1, near the ends of epochs; builds ran on the host too |
| Priority timeout of 1.5 message delays under contention | **4.68 s** | 1,999 ms | |
| The same, seed 4711 | **4.65 s** | 2,000 ms | |

The longer priority timeout costs about 150 ms in every round, and cut the rounds with split votes from 60 of 60 to 0 and 1. A
round that needs step 1 is followed by rounds without a pause, which saturate the CPU and split again.
`wan-64` with all changes had a p99 of 2.45 s, 0.18 cores and 198 MiB, against 2.49 s, 0.18 and 217 before.

## Reasons

**Work buffers.** The Leopard codec requests 32 KiB for each of up to 256 work buffers, for shards of 1,216 bytes, and each
encoder kept its own in a `sync.Pool`. They were 70% of the live heap, and were allocated again after collections. A first
touch of a page costs 17 to 19 µs in these virtual machines, so page faults took 12% of the CPU. One set of overlapping buffers
takes 336 KiB. That relies on the codec using only the shard's length, which its source shows and a test checks.
`BenchmarkReceive` gains 5%: its memory is warm.

**Timer slack and batch scheduling.** Go's monitor thread sleeps for 20 µs at a time after every wake-up, and each of
those preempted a validator in the middle of its work. This is a setting of the lab, like pinning, and applies from 8
validators a core. The shaper is unchanged.

**Polling.** A validator that gets the CPU 10 ms late gains nothing from asking for it every 4 ms. The poller measures that
delay and stretches its interval, so a host with spare CPU is not affected. A fixed 20 ms gained nothing without load.

**Write-back.** At 1,000 validators the ledger stopped while the CPU was half idle and the disk 5% busy. 1,900 threads
waited in `rq_qos_wait`, Linux's write-back throttle. It hands a few tokens to its waiters in order, and a waiter holds its
token until it gets the CPU, so once a queue exists the disk does about 1,000 writes/s of the 10,000 needed. The long stalls began
when every log first crossed a write-back chunk, so `sync_file_range` is the probable trigger: lowering the chunk to 64 KiB,
to shorten the prepare's fsync, moved the stall forward to about the seventh empty block. The queue still forms
for up to 20 s during the handshakes at start-up, and a starved low-priority process that writes to the disk can prolong it.

**Committee votes.** A split vote made every validator verify the minority's votes too, and late votes started step 1,
whose votes made them later still. Neither change touches a rule of the protocol: a vote counts only after the same checks, and
timers carry no safety. A deferred vote is verified when its block's estimated seats reach half the threshold, when its signer
sends another, or when its step ends, so faulty validators can delay a quorum by at most one step timeout, and only one whose
seats were underestimated by half. 2,000 simulation seeds, and 30 with 100 validators, pass.

**Batches.** Each batch costs every validator a signature check, parity shards and a multiscalar multiplication, however
small it is. A short hiccup sent retries to other batchers and spread the load over four, which tripled the batches and
kept the host saturated.

## What gained nothing

- Skipping any copy whose timer is 15 ms late: 79% to 77% CPU. It missed a third of the committee's copies, and was replaced.
- Sending no copies at all: 77% to 72% CPU, and 100 ms more latency. Copies of stake votes are worth their packets.
- One Miller loop for both pairings of a BLS check: 1.28 ms either way.
- A 16 MiB heap ballast, touched at start: garbage collection fell from 1.7% to 0.3%, page faults rose from 0.5% to 2.6%.
- A 125 ms pool tick with 280 ms batches, at a healthy load: within the noise.

Not built: batch verification of committee signatures (about 2.5% of the CPU by the profile), caching the parsed
beacon shares that each new epoch reads again (about 5 ms), and a faster ECVRF, which
would be a primitive of our own.

## A trap in measuring

With `kernel.sched_autogroup_enabled`, `nice` ranks processes only within one session. A build at nice 19 from another
terminal starved the validators that were pinned to its six cores, and the run never started.

## The end of an epoch

With certified checkpoints the scenario stalled for 11 to 20 s after height 30 in two runs of two. The disk fell from 9,000 writes a second to
about 3,000, and saving a vote took up to 4.5 s. `strace` showed the trigger: at a checkpoint each validator created five files, started three
write-backs and synced eleven times, all in the same second, which formed the write-back queue described above.

The state of a checkpoint is now written after a random delay, of up to a third of the time until a header needs it, and short chunks start no
write-back. The two changes were not measured apart. `docs/performance.md` has the result.

## The host's own speed

The same guest needed 0.14 or 0.28 cores for each of 48 validators at the same load, an hour apart. In its slow state the model is saturated by the rounds alone: three pairs of
runs, side by side, had a p99 of 7.7, 41 and 12.6 s with the old data plane, and 12.8, unresolved and 15.9 s with the new one. Only runs that are side by side or alternate say anything.

Profiles of the first pair showed two costs of the new ledger code, which the later pairs no longer had:

| Cost | Change |
| --- | --- |
| 3.4% of the CPU time searched every unflushed block for every account, also after it was found | Older blocks are searched only for the missing accounts |
| An execution took 93 ms of wall time instead of 8, because pruning yielded once for each batch | A small block is pruned in one task |
