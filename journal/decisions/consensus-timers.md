# Consensus timers and broadcast copies

## Problem

The priority timeout `T` is on every transfer's critical path. If it is too short, committee members vote
before the best priority reaches them, and the round needs step 1. Faulty proposers can place a third of the
arrival samples anywhere, and one default has to suit 5 ms and 400 ms links.

All figures are simulated, from `BenchmarkProfiles` in `internal/testtools/simulation`. It models links, loss per datagram,
30 ms to build or validate a block and 3 ms to sync, but no CPU contention. "Wait" is the p99 from a transfer's
arrival at the proposers to its block's application, so it excludes the data plane's two or three hops. "Late" has
30% of stake delaying its proposals by `T/4` to `T`. "Loaded" is the WAN with exponential execution times of mean 100 ms.

## The priority timeout

64 validators, 400 rounds. Each cell is the wait in ms, and the share of rounds that needed step 1.

| Rule for `T` | WAN | WAN, late | Jitter | Jitter, late | Loaded |
| --- | --- | --- | --- | --- | --- |
| Fixed 400 ms | 2574, 0% | 2579, 0% | 3153, 0% | 3311, 3.2% | 2578, 0% |
| p95 + 10 ms | 2288, 0% | 2408, 0.7% | 3058, 0% | 3383, 1.2% | 2540, 1.2% |
| p60 + 10 ms | 2282, 1.0% | 2301, 6.0% | 3062, 1.8% | 3152, 13.9% | 2425, 8.7% |
| **2 p60 − p10 + 10 ms** | 2305, 0% | 2347, 3.7% | 3042, 0% | 3222, 1.7% | 2463, 2.9% |
| The same, raised towards p95 by up to half | 2305, 0% | 2368, 0.2% | 3053, 0% | 3347, 1.6% | 2519, 1.2% |

- p95 follows the attacker: `T` rose from 274 to 558 ms on jittery links.
- p60 alone has the lowest waits, but nearly every jittery round has a minority vote, and step 1 is common. Each
  step costs a whole committee's broadcasts and verification, which the simulator does not charge for.
- The last row was a wrong guess. Real runs on a loaded host showed minority votes in a third of the rounds, and a
  longer timeout looked like the fix. It halves them and makes the wait worse: a split is cheap, waiting is not.

Over 12 other WAN layouts the chosen rule needed step 1 in 0% of rounds for eight, and at most 4.5%. Step 0 now starts
halfway between that rule and p60; see fan-out.md.

## Copies of priorities and committee votes

Jitter profile, 64 validators, 400 rounds, with the last rule of the table above.

| Copies | Wait | Wait, 30% of stake silent | Messages received per round |
| --- | --- | --- | --- |
| 1 | 3141 | 4212 (one extra period) | 103 |
| **2** | 3053 | 3487 | 150 |
| 3 | 3018 | 3479 | 197 |

The transport coalesces simultaneous messages into one datagram, so the second copy follows after 15 ms.

## Copies of prepares and commits

The first `reference-1000` run had a p99 of 4,035 ms, with 350 ms from prepare to commit and 330 ms from commit to
certified. An aggregator waits for the vote at the two-thirds quantile of the jitter, and the earlier of two copies
moves that to the 0.42 quantile. Simulated alone with `BenchmarkProfiles`, 60 rounds, one seed:

| Profile | Wait, one copy | Wait, two copies | Messages received per round |
| --- | --- | --- | --- |
| Jitter | 3048 | 2938 | 151, then 169 |
| Slow links | 3598 | 3553 | 158, then 178 |

journal/measurements/scale-runs.md has the result on real validators.

## Growth with the period

This was the first design. The next section replaces it.

The first version multiplied each timer by `1 + p²/16`. Five of the first 4,795 random seeds never resumed. In the
two traced to the end, validators had measured very different values of `T`, and the fast ones, with a third of
stake, ended every period before the slow ones voted. A factor preserves that ratio in every period. Growth is now
added (`40 ms × p²`), so the timers converge, and a validator no longer samples its own priority, which crosses no
link. All five seeds then passed.

The priority timeout does not grow, because that would delay every recovery. After a partition, blocks resume in
1.2 to 1.4 s on jittery links and 2.2 to 2.4 s on slow ones, in periods 1 to 11 alike.

## Timers that faulty stake cannot lengthen

With some honest stake down, faulty stake made periods fail for 20 minutes, and the next block then took 4 min 30 s (B4).
A quorum that needs a slow minority looks exactly like one that a faulty minority delays, so any timer that adapts to it can
be inflated. A recovery within 10 s therefore needs evidence that under 1/3 of stake cannot produce.

| Option | Result |
| --- | --- |
| A low cap on the growth | The ledger halts for good when the whole network becomes slower than the cap |
| Reset the growth when a validator restarts | Does nothing when the missing stake returns from a partition |
| The time from a timeout vote to a partial quorum | It measures differences between validators' timers, and so feeds on itself. Not built |
| The median round trip of 16 or 32 sampled peers | Built. A heavy validator's peers were mostly faulty, which gave recoveries of 11 to 16 s. And 40% of stake on slow links would never count |
| **The round trip that 1/3 of all stake exceeds** | Chosen. It is exact, and costs up to 128 requests in each period above 0 |

Growth had also covered slow disks and slow execution. The first is now measured locally, and the second halves the block.
`TestLedgerAdaptsToSlowNetworkDiskAndExecution` has 16 validators, and 30% of stake silent except in the second row:

| Condition | Mean interval |
| --- | --- |
| Every link takes 3 to 6 s | 93 s |
| 37.5% of stake is 2 s away | 17 s |
| Every sync takes 4 s | 16 s |
| A full block takes 8 s to execute | 20 s |

Two wrong guesses: counting only replies within their own period never saw the slow minority, because periods were shorter than its
round trip. And a single probe was inflated by peers that resumed after a pause.

What is lost: if some stake is down, and the quorum needs under 1/3 of stake on links slower than about 600 ms one way, the ledger waits.
That is the case that cannot be told from the attack.

## Wrong clocks

A validator compares its wall clock with proposal timestamps. The first version took the median of 31 samples and
skipped timestamps equal to the parent's plus 1 ms. With 25% of stake 3 s fast, one fast block made every honest
timestamp such a bound, so only fast samples remained, and honest validators adopted the wrong clock: the mean
interval fell to 1.92 s. Such a timestamp now counts as an upper bound, the window is 64, and overruling the clock
takes 60% of it. The interval is then within 1% of 2 s.

Two effects remain. Consecutive blocks with old timestamps pull the header's schedule back: 25% of stake 10 minutes
slow gave a mean interval of 1.77 s. At 500 ms rounds, 30% of stake proposing timestamps up to 5 s ahead gave 567 ms.
