# Draining a backlog

## Problem

After `partition-64` healed, 265,000 transfers waited, and the ledger certified fewer than the 4,300/s that kept
arriving. One run at 772ae2f ended with 135,000 transfers unresolved 60 s after the load, which is a violation.
Debug logs showed five causes:

1. Each side had accepted 48 MB, mostly the same transfers. Everyone pulled the other side's copy at once.
2. Up to 200 goroutines checked signatures at a time. Go's scheduler has no priorities, so the receiver got one time
   slice in hundreds. Fetches timed out, one proposal's 17 missing batches took 21 s, and periods failed.
3. Each validator counts a firm's usage from validated batches. A starved validator saw less usage and admitted more:
   20 MB/s were broadcast while 4 MB/s were validated.
4. The capacity estimate was local. Refused clients retry elsewhere, so the least loaded validator set the rate.
5. A retry of a transfer that was already pending or certified was refused like a new one.

## Roofline

The validators of that scenario carried 12,000 transfers/s on the 32-core host in their best seconds, with the CPU
nearly full and the lab's clients on 2 cores. The target, under 3 s within 30 s, needs about 200,000 of the backlog
gone by then, on top of 129,000 new transfers: 11,000/s from the first second, with no duplicate work.

## Options

One run each, and the runs vary by about 10 s. "12" is 12 validators on one 8-core machine, with a 44 s partition and
load for 50 s after it. "64" is the same schedule with 64 validators on the 32-core host, which other work disturbed.
The figure is the transfers still waiting 34 s after healing, of 194,000 at healing.

| Each row adds to the last | 12 | 64 |
| --- | --- | --- |
| 772ae2f | 337,000; 212,000 never resolved | as above |
| An admitted rate from round durations, and 6 s of it as the limit of uncertified bytes | | 479,000 after 50 s, of 265,000 in the full scenario |
| One validation on each core, required batches first; late packets count as lost; retries are answered | 175,000 | 134,000 |
| Parsing of submissions on a bounded number of workers | 134,000 | |
| A throttled firm's admitted fraction | 109,000 | |
| The rate halves while batches wait for the CPU | | 137,000, with a 12 s gap |
| The spread's bound, a tighter overload rule, and validators not pinned to cores | 26,000 | |
| Overload rules that spare the other firms | 88,000 | 96,000 |
| The rate halves while the spread is stretched | 98,000 | |

- The first row after 772ae2f gained nothing by itself. One fast empty block restored the rate, and cause 2 remained.
- A semaphore alone does not bound short jobs: with one core, each finishes before the next asks. The holder yields
  once, so that the others queue and the receiver runs between them.
- The admitted fraction gained most under a burst. On 8 cores, the other firms' p99 fell from 10.9 to 3.3 s, and the
  longest gap from 6.0 to 2.6 s. In a model with 500 ms of feedback delay the peak admitted rate is under twice the
  share, against 4.7 times in a ten-validator test without it.
- A fraction that rises quickly oscillates (2.3 to 3.8 times the share), and one that rises slowly kept refusing for
  10 s after a slow link recovered. So it rises slowly for 2.5 s, and then quickly.
- The first overload rule refused every firm above a quarter of its share. One firm's burst then delayed the others by
  16 s. It now ignores the largest firm, and CPU backlog lowers the fair-share level instead.
- The last row's gain is within the noise. It stays because the spread rose 3 s before the first slow round in the traces.
- Unpinned validators drain faster, since a gateway no longer shares one core with a neighbor. They also cost 0.20 core
  instead of 0.18 in `wan-64`, so the lab still pins them.
- Not built: serving new transfers before old ones. It would meet the target on one host, but only by starving the
  transfers that are closest to their expiry.
- The fraction was first a random choice. After a burst it then refused a firm's normal load for about 2 s, and the
  ten-times-peak test of complete validators failed 9 times in 16. As a ratio of decaying counts it passed 16 of 16.
- In the full scenario the rate rose to 7.2 MB/s, the host saturated, and retries raised the broadcast load to 13.7 MB/s
  for one 11 s gap. Commit 09329a6 answered saturation with economy mode and rose by at most 20% a round. With 12 validators
  it left 119,000, 27,000, 190,000 and 98,000 waiting, against 106,000, 22,000, 95,000 and 55,000 in alternating runs on the
  same four machines, so it was removed. That was a mistake: see below.

## With 64 validators

The full scenario, on a 32-core host. "Recovered" is the time from healing to a p99 under 3 s; the load ends after 70 s.
The first two rows alternated on one machine. The others ran on a second, whose speed varied, so they compare only roughly.

| Version | Recovered | Longest gap after healing | Retried transactions |
| --- | --- | --- | --- |
| 31d4965 | over 70, over 70 and 69 s | 9.0, 7.6 and 14.1 s | 62,000 to 131,000 |
| With 09329a6 again (6f6d9ba) | 55, 53 and 46 s | 3.7, 4.2 and 3.7 s | 12,000 to 20,000 |
| 6f6d9ba, while other virtual machines took CPU time | over 70 s | 13.8 s | |
| 6bcab6d, which behaves as 31d4965 | over 70, 49 and over 70 s | 12.4, 3.0 and 7.3 s | 67,000 in the first |
| 31d4965, and a saturated ingress validator repeats at a live batcher for 8 s | over 70 s | 14.8 s | 221,000 |
| b902169: that, refusals while submissions wait, a 20% ramp, and no reassignment while the batcher's socket is late | over 70 and 68 s | 4.1 and 4.2 s | 116,000 and 57,000 |

Debug logs of the gaps showed three feedback loops:

1. After a timeout every ingress validator batched its own transactions. One block had 741 batches for 23,000 transfers, and
   the spread stayed at 1.4 s with the load at 1.5 MB/s.
2. Repeating at the batcher removed those batches, but not the gap. The two batchers had half a core each and fell 6 s behind.
   About 1,200 transactions waited at each of the 62 others, which is 37 MB that no quota saw.
3. A starved batcher read its echoes late and sent its shards again, so it measured 9 to 15 MB/s where the others saw 4.

Economy mode already answers the first two, with refusals, four batchers and a longer timeout. So 6f6d9ba is kept, and b902169 is
removed in the next commit. Its rule against the third loop was not measured alone, or on top of economy mode.

The costs: with 12 validators on 8 cores it drained more slowly, as above. In one run each, the other firms' p99 in `burst-24` rose from
2.57 to 2.70 s, and the p99 of `overload-24` from 25 to 30 s. `headroom-24` had 2.69 to 2.77 s against 2.70 to 3.32 s, in three alternating runs.

The target stays missed on one host. The CPU is 85 to 100% busy during the drain, and a validator's profile is flat: 37% signature
checks, 14% system calls, 10% storing batches, 7% SHA-256 and 6% execution.
