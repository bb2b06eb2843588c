# Shared links with short queues

**Problem.** With `queue_ms` 5, `shared-uplinks-96` drained in 59 s instead of 20. A relay's burst of up to 256 KiB overflowed a queue of 250 kB at any load, and the data plane took that loss for a full link ([one-rate.md](one-rate.md)).

**Method.** The joint simulator's `shared-uplinks` study with 48 validators, a core for each, and links of 364 Mbit/s, which keeps the headroom. A validator's part of a link is 6.5 MB/s. With 96 validators that study is short of CPU time, and shows little of the links.
Each figure is the drain of one seed, in seconds, from seed 1. "Small" is the study `small-uplinks`, whose queue holds 50 kB.

| Pacer | 48 validators | Small |
| --- | --- | --- |
| Any, with queues of 200 ms | 22, 22, 22, 20 | 24, 26, 26, 24 |
| Before | 62 | 94, and a p99 of 23 s before the fault |
| A burst of 256 KiB at a fixed 9 MB/s | 60 | |
| A burst of 32 KiB at a fixed 20, 11.5 and 7 MB/s | 34; 30; 22 | |
| A burst of 16 KiB at a fixed 5, 3.5 and 2.5 MB/s | | 42; 28; 51 |
| The recent rate times 1.15, plus the backlog in 1 s | 40 | 30 |
| The recent rate, plus the backlog in 150 ms | 26, 30, 28 | 30, 30, 32, with one stall of 6 s from lost votes |
| **That, and consensus spread over 25 ms** | 26, 41, 24, 28 | 30, 32, 30, 30 |
| That, with 300 ms for data | 26, 36, 24, 42 | 32, 30, 32, 30 |
| The bold one, and at most 6.8 MB/s | 22, 31, 20, 24 | |

- **The burst mattered, not the rate.** The best fixed rate is a validator's part of the link, which no pulse can measure. The recent rate approximates it with no signal, so random loss cannot lower it.
- **A late timer** would bound the rate if the bucket held only 16 KiB. It holds that only while nothing waits.
- **The cost** is 0.1 s in the p99 under 300 ms of jitter. Without jitter, a large burst takes some tens of milliseconds. Links with long queues are unchanged.
- **The target of 24 s is missed.** The capacity overshoots the link, and no queue then slows the senders' windows. The last row shows what a perfect loss-driven ceiling could gain. It was not built: pings find 10% of loss
  only after about 2 s, when the data plane has already reacted, and it would be a second loop on the same signal.
- Real processes, with 16 validators as in the small study, had a p99 of 3.5 s before the fault, and drained in 44 s, in one run on four busy cores.

## What the capacity's rules can gain

The studies above, with 70 s of load, and a drain that ends at a p99 of 5 s. The loss signal lags by up to 4 s, in which the capacity fell to half of what the link had carried.

| Variant, with queues of 5 ms | 48 validators | Small |
| --- | --- | --- |
| Before | 30, 30, 34, 26, 32, 36; one gap over 4 s | 30, 32, 30, 33, 32, 28 |
| **Congestion leaves 90% of a peak load that decays by 3% a second,** instead of 80% and 10% | 28, 31, 28, 24, 32, 30; no such gap | 30, 32, 30, 31, 32, 30; one such gap |
| 95% of it, 10% of tolerated loss, a gain of 1.2, and an early form of [path-loss.md](path-loss.md) | 25, 26, 26 | 30, 32, 30; with long queues 22, 46, 28 |
| Loss sampled after 1.2 spreads, and 90% of the peak | 30, 34, 38 | 32, 30, 33, 30, 30, 30, by the earlier sample alone |
| A fixed capacity near the link's, as a bound | 24, 26, 24 | 26, 28, 28 |
| Less parity in a backlog; smaller batches; three times the spread time; a fixed ceiling of the pacer | | Each 28 to 34 |

- The kept row lowered the mean latency in all six seeds of 48 validators, from 9.7 to 9.1 s. The small study with long queues stayed at 24 to 29 s.
  The national study's `overloaded` variant carried 12,400 to 12,700/s instead of 12,300 to 13,200 (three seeds).
- **The target of 24 s is still missed,** and the fixed capacity barely reaches it, so no estimate alone will. Copies are about 5% of a drain's batches.
- Real `shared-uplinks-96` before these changes, one run on a shared host: a drain of 26.3 s, and a longest gap of 3.5 s. The run with `queue_ms` 5 is invalid, because the host's load average was over 60, and it fell behind before the fault.

## Policers

A token bucket of 25 MB/s that delays no packet was modelled, under 130% and 250% of its rate, one run each. With a bucket of 5 ms the sending rate settles at 80 to 88% of the link.
With 50 ms it swings between 70 and 190%, and with 300 ms it can stay at 240 to 370%. The link is then full, and votes share its loss.

| Cause | Evidence |
| --- | --- |
| A probe burst fits the bucket, and so proves any rate | The rate rises again within 4 s of most falls |
| The loss sample's pings are smaller than full datagrams, and probably pass on the tokens that those leave | No lost ping at the median peer, while a quarter of the shards were lost |
| An empty bucket drops a whole ping train, which counts as the path's random loss | A path loss of 89 to 100% |

Sampling loss during a backlog too did not end the swings, and was not kept. Pings cannot measure a policer; receivers' byte counts could, and would also close [pacer-noisy-pulse](../bugs/pacer-noisy-pulse.md).

## Finding the short queue

The filler pulse after a start finds it, or a later pulse, or the loss sample. The padded pings behind the filler can pass a queue that it has overflowed, so each peer now gets twelve more among the filler's second half.

| | Without those pings | With them |
| --- | --- | --- |
| The small study without a fault: p99 of 8 seeds | 3.6 to 6.5 s; 2 or 3 of 16 validators missed the queue | 3.5 to 3.7 s |
| Real validators that missed it, of 32, on 400 Mbit/s | 3 | 4 |

The second row made them look useless, and they were removed until the first showed the gain. Those real validators measured 28 to 42 MB/s: probably they were preempted, and sent no faster than the link.
Such a validator sends bursts until a backlog starts another pulse.

## The other controllers

Catch-up's three windows stay. They bound the inbound link, of which the sending rate knows nothing.
