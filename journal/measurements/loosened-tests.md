# Review of tests that were loosened

A model that wrote none of these tests restored each one, and ran it. All runs were on a shared, busy 32-core host.

| Test | Verdict | Now |
| --- | --- | --- |
| The promise check's `checkpoint_sync` (6376dee) | CI never ran it | CI runs it |
| `client/fallback_test.go` (6df2460) | The old test was right, and had found a bug | Restored, and the client is fixed |
| `client/dispatcher_test.go` (994e9b4) | The old limit was right, and had never been met | Restored, and the client is fixed |
| `transport/pacer_test.go` (bd4bb41) | The old limits were right, and had found a bug | The vote's 150 ms and the rate after a change are restored, and two causes are fixed. **Two rate floors are not restored for single runs** |
| The simulator's lag invariant (4276d8a, 91a8345) | The old one was wrong | Kept, with a new test of what the old one was for |

## `checkpoint_sync`

A sync needs 448 blocks. At the end of CI's 60 s run, it took that run from 216 to 387 s. The new workload `checkpoint` has the same clients, faults and rules with 200 ms rounds, and always
ends with the sync. With `--duration 20` it took 219 and 259 s, and checked two syncs each time. CI runs it beside the two other runs, which are unchanged.

## The staggered regional outage

The old test's timers raced with a block, so it sometimes failed one validator a block later than the others. That is an ordinary outage. Of the 48 ways to put four validators before or after the block,
three repeated about 10,530 transfers, against the limit of 10,000.

**Cause.** A validator's slow period ended between its second failure and the moment at which that counts as a lag. The client returned to it, and hedged to each of the region's validators in turn.

**Fix.** For 5 s after its slow period, a validator that lacks the latest block ranks as recovered, not healthy. The worst of the 48 cases repeats 9,084. Extending the slow period at each probe was tried first, and
missed the time before a fallback's block is verified. **Cost:** for those 5 s, traffic may stay at another validator.

The test has its separate timers again, and also fails each validator a block late, deterministically.

## Hedges after slow outcomes

The limit of 300 failed with 331 in the commit that added it, b0b6632. Its replacement counted only later transfers, and so bounded no hedge at all.

**Cause.** A block without outcomes made every open request late at once, even those that the block could not have had. **Fix.** Those wait until `blockSpread` after the block, when its outcomes are overdue.
The client now hedges 182 or 183 (100 runs), and the test has both limits. **Cost:** at a validator that really delivers nothing, the youngest requests are hedged up to 0.75 s later. The model's worst latencies stayed at 6.6 s.

## The pacer

The test has no seed that fixes a run, so each figure is a count of runs. On the in-order link, the old limits failed 8 of 377 runs. A vote waited up to 202 ms and the rate was as low as 20.6 MB/s,
so even the loosened limits failed at times. The case "200 Mbit link with jitter", which nobody had loosened, failed 5 of 185.

| Cause | Change | Result |
| --- | --- | --- |
| Under in-order jitter a train's spread is small, so a sample ended before the pulse's last pongs, which have the highest delays. A pulse proved up to 37 MB/s on a link of 31 | The sample waits for 7/8 of each peer's pongs. `TestSampleWaitsForEveryPeersPongsAfterAPulse` | In order: 1 of 354 runs over 150 ms, at 151 ms |
| The rate keeps the highest of noisy results, and a queue shows that two round trips later | The next pulse can undo a rise. `TestNextPulseUndoesARiseAboveTheLink` | 200 Mbit/s: 1 of 347 runs over 150 ms, against 6 of 425. 194 of the 347 also had the last change below |
| The rate converges slowly after a pulse with a low result | Not kept: no plain sample just before a pulse; the interval from the pulse's start; a lower quantile; repeating a pulse whose gain is within its margin | The first three raised the lowest rates, and put 1 to 4% of runs over 150 ms. The last changed nothing |

**Cost.** A sample that loses over 1/8 of a peer's pongs takes 250 ms longer. The median rates fell by at most 2%.

**Open.** One pulse has an error of about 8% under 300 ms of jitter, and a peer's control limit allows few more pings. So 1 or 2 runs in 100 still miss the floors of 23 MB/s, and of 95 MB/s after 4 s. Single runs keep 22 and 85, which is weaker than
before bd4bb41. `TestMedianSendingRateUnderJitter` holds the median of five runs to the old floors. The 200 Mbit/s case still misses its 21 MB/s, by up to 3%, in 1 or 2 runs of 100, and one run dropped packets.
With the final code, that case failed 3 of 141 runs, once with a vote at 157 ms. The in-order case passed all 140, and `TestSendingRateAfterAChange` all 47.
`TestOneNoisyPulseDoesNotRaiseTheRateAboveTheLink` is expected to fail. [pacer-noisy-pulse.md](../bugs/pacer-noisy-pulse.md) has the later fixes and counts.

## The lag invariant

The old invariant required that a validator three blocks behind gets almost no shards. That restated a threshold, and no promise. With the threshold restored too, it passes the simulator's tests and 27 random seeds.
But it forbids the only way back when catch-up alone trails the head. 24 simulated validators with 300 ms of jitter; a fifth of stake is cut off for 10 s:

| Load and link | Time until none lags, unsubscribing at 3 blocks | At 9 blocks |
| --- | --- | --- |
| 4,000/s, 1 Gbit/s | 8 and 9 s | 7 and 9 s |
| 4,000/s, 100 Mbit/s | 11 and 12 s | 10 and 11 s |
| 4,000/s, 40 Mbit/s | 68 and 71 s | 57 and 21 s |
| 20,000/s, 1 Gbit/s | **Not until the load ends**; the lag grows | 18 s |

So a system that meets the old invariant breaks the one beside it, that a lag shrinks. On 12 real validators at 4,000/s, both thresholds caught up.

The replacement checked nothing between 3 and 8 blocks within 20 s, so it was less strict about the purpose: shards must not keep a validator behind.
`TestValidatorsThatMissAFewBlocksCatchUpDuringTheBroadcast` now requires the old threshold's 12 s on the slow link, and 25 s at the high rate, where the old threshold fails.
