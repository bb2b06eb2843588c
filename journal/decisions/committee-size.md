# Committee size and threshold

## Problem

The committee only selects a block; the stake votes make it safe. So its size trades the chance that a step misses
its threshold against cost. Every validator verifies about a threshold's worth of votes each round, at about 180 µs
each, and a certificate stores them at 146 B each.

## Measurements

Simulated with `BenchmarkProfiles`: 1,000 validators, the jitter profile, 100 rounds, one seed. "Wait" is the p99 in ms
from a transfer's arrival at the proposers to its block's application. With 100 rounds, one round is 1%.

| Seats, threshold | Wait | Step 1 | Wait, 30% silent | Step 1 or later, 30% silent | Messages per round | kB per round |
| --- | --- | --- | --- | --- | --- | --- |
| 50, 28 | 3082 | 1.3% | 3579 | 21.2% | 172 | 66 |
| **100, 55** | 3066 | 0.9% | 3468 | 5.3% | 258 | 99 |
| 100, 67 | 3099 | 1.8% | 4081 | 48.0% | 261 | 100 |
| 200, 110 | 3059 | 0% | 3431 | 3.5% | 411 | 156 |

No run needed a second period. 100 and 55 stays: 200 seats gain 7 to 37 ms for twice the verification and a committee
quorum of 16 kB, and 50 seats repeat a fifth of the steps when 30% of stake is down. A two-thirds threshold buys no
safety here, and misses in half of those rounds.

## Splits and proposal traffic at 1,000 validators

With 100 seats and a threshold of 55. A split is a round in which a validator saw step 0 votes for more than one block,
even a single vote. Bodies list 80 batches, and a block's payload is 4,000 kB.

| Profile | Proposal to applied, p50 and p99 | `T` | Splits | Quorum at step 1 | At step 2 or 3, or another period | Proposal traffic |
| --- | --- | --- | --- | --- | --- | --- |
| WAN | 315, 370 ms | 127 ms | 0% | 0% | 0% | 21 kB, 0.5% |
| WAN, 30% silent | 352, 587 ms | 126 ms | 0% | 0.9% | 0% | 18 kB, 0.5% |
| WAN, 30% late priorities | 333, 590 ms | 151 ms | 11.8% | 1.8% | 0% | 23 kB, 0.6% |
| Jitter | 1053, 1300 ms | 249 ms | 84.6% | 0.9% | 0% | 24 kB, 0.6% |
| Jitter, 30% late priorities | 1113, 1579 ms | 291 ms | 47.8% | 2.7% | 0% | 22 kB, 0.6% |
| Jitter, 30% equivocating | 1071, 1437 ms | 243 ms | 90.8% | 18.2% | 0% | 25 kB, 0.6% |
| Slow links | 1602, 1701 ms | 367 ms | 26.1% | 0% | 0% | 50 kB, 1.3% |

Most jittery rounds have a minority vote by design: the timeout only has to let 55 of 100 seats see the best priority.
