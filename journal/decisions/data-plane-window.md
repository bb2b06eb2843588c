# The data plane's window

## Problem

The first data plane had eight controls that estimated capacity from indirect signs, and a constant ceiling. After a partition
they fought each other; [data-plane-baseline.md](../measurements/data-plane-baseline.md) has the figures. The replacement has one signal, the time
until two thirds of stake have validated a batch, and one window on it.

## Trials

Each row is one run before and one after, on shortened scenarios, so only large differences count.

| First design | What happened | What replaced it |
| --- | --- | --- |
| The base delay is the smallest sample | Under in-order jitter a lone batch is much faster than a stream, so the window saw a queue where there was none. `recovery-24` drained in 22 s | The median of the batchers' reports: 14.6 s |
| Each batcher has its own window, halved at a handover, and grants two windows of credit | 16 to 30 MB waited at batchers whose term had ended | One window for all batchers, derived from the load that a new batcher sees, and 1.5 windows of credit |
| The window shrinks while no quorum answers | A drain started at the smallest window | The size is kept, and sending is gated until a quorum answers. A new batcher asks with its first heartbeat |
| Reassigned shards are charged to the pacer, and the retry budget can go into debt | Stalls of 20 to 40 s after healing | Neither |
| An ingress validator takes the largest grant | Standby batchers' grants overfilled the lane's queue | The smallest grant of the lane batchers |
| Forwards are retried on a timer | With starved CPUs, a gap of 16 s and 2.0 bytes received for each payload byte | Queries through the batcher's queue, and a gate on an overrun window: 4.7 s and 1.4 bytes |
| Every batch gives a delay sample | Dead relays looked like congestion. With 30% of stake killed among 96 validators, the p99 was 8.9 s | Repaired batches give none: 5.2 s |
| A few batches in flight give samples too | Their acknowledgments wait for more bytes, which looked like a queue | Sparse flights give none |
| A fixed queue target of 400 ms | It overflows a 200 ms link buffer. The worst second of `site-restart-48`'s burst had a p99 of 28 s | A target that starts at 120 ms and rises only without loss: 3.3 s |
| Batchers resume at full speed as soon as a partition heals | Their broadcasts competed with the pulls for the first block, which came after 7.8 s among 1,000 validators and 6.3 s among 376 | The smallest window while a round is late: a gap of 2.8 s among 376, and a drain of 36 s in place of 32. Also keeping the partition's batches out of the first block gained nothing (3.0 s, 38 s) |
| Sequence numbers count batches | A second process with the same key raised the receivers' replay filter, and the validator's broadcasts then spread by pulls alone. The censored firm's p99 in `byzantine-120` was 12.8 s | Sequence numbers follow the clock |
| An omitted transaction goes to one batcher after another | Several censoring batchers in a row gave the censored firm a p99 of 11.3 s | It goes to all other batchers at once |
| Batches of 128 KiB on a shared link of 11 Mbit/s | Generated seed 301 ends with a p99 of 32 to 46 s | Nothing yet. Smaller batches under loss gave 19 s, and also withholding unacknowledged batches from proposals 20 s, but with either seed 305 failed |

A faulty batcher can still have its broadcasts ignored on purpose; [data-plane-simulation.md](data-plane-simulation.md) lists the open attacks.

## Open: censorship after a flood

The censored firm's p99 in two full runs of `byzantine-120` was 11.3 s (051f46d) and 18.3 s (a850505). A third run (956dcb6) had 5.6 s
for all firms together. In the 18.3 s run, all firms together completed about 500 transfers/s for 14 s, and later several blocks in a row were nearly
empty, which the censorship rule should prevent. That run kept no metrics, and a 66 s run of the two faults did not reproduce it. Repeat the
full scenario with `--sample-metrics dovetail_dataplane_`, and check which condition of `ListOverdueBatches` fails.

## Not compared

- Every validator acknowledges, in place of a sample. It gives the exact quorum for at most 4,000 small messages a second.
- Batching by each firm, keeping the backlog at the clients, and compact block bodies were not built.
