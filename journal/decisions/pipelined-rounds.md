# Three rounds in flight

**Problem.** A round started on its parent's prepare quorum, so under 300 ms of jitter the interval could not fall below about 650 ms, and a transfer waited for most of that.
On the plain WAN, committee splits decided the p99.

## What each change gains

`BenchmarkProfiles/instant` with 64 validators, 250 ms rounds, 300 rounds and the mean of 3 seeds. Each row adds to the one above. Cells are the **p99 / interval** in ms. The wait
is from a transfer's arrival at the proposers, so it lacks the data plane. "Silent" and "withheld" give 30% of stake that behavior.

| Change | WAN | WAN, silent | WAN, withheld bodies | Jitter | Jitter, silent | Jitter, withheld bodies | Messages: WAN, jitter |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 657 / 248 | 1027 / 303 | 1376 / 280 | 1652 / 657 | 2593 / 912 | 2339 / 787 | 109, 174 |
| Step 1 after one delay | 556 / 248 | 881 / 278 | 709 / 250 | 1612 / 654 | 2443 / 873 | 1966 / 727 | 110, 202 |
| The proposal as the priority's copy | 556 / 248 | 882 / 279 | 722 / 250 | 1600 / 637 | 2402 / 859 | 2091 / 740 | 110, 195 |
| Silent runners-up | 557 / 248 | 870 / 279 | 704 / 249 | 1578 / 635 | 2427 / 862 | 2014 / 736 | 102, 187 |
| Start on a committee quorum, and prepare early | 557 / 248 | 737 / 248 | 681 / 248 | 1326 / 380 | 2144 / 502 | 1749 / 471 | 101, 187 |

Without the early prepare, the start on a committee quorum is worse under jitter than no change: 1840 / 434, because blocks then queue for the prepare phase.

In the lab, on 32 quiet cores, with three alternating runs of 30 s. The later commit also has other changes.

| Scenario | 78705e4: p99; p50 | 97028d7: p99; p50 | Target p99 |
| --- | --- | --- | --- |
| `instant-wan-32` | 989, 1022, 1006; 703 | 859, 859, 859; 687 | 800 |
| `instant-jitter-32` | 2490, 2333, 2425; 1836 | 2025, 2015, 2032; 1656 | 2000 |

The interval under jitter fell from 694 to 416 ms. Both targets are narrowly missed. With 12 validators on 5 cores of a heavily loaded host the intervals fell too, but the p99s were mostly noise:
1603 and 1340 before and 1219 and 1383 after on the WAN, and 2577 and 2773 before and 2406 and 2542 after under jitter.

## What the first design missed

It extended the restart fence to `(R+2, 0)`, for the early prepare. A state search of prepares, commits and timeouts found that enough. Rewriting the fence's argument found two more gaps,
because a lock in `R+1` no longer shows that a quorum has reached `R+1`:

- A validator in `R+1` also proposes and votes in committees of `R+3`. Doing so again after a restart is evidence against an honest validator. The fence covers `(R+3, 0)`.
- It can commit in `(R+1, 0)` while its peers still report `R`. On an empty disk it would then time out there without its lock, as a faulty validator does. It now stays silent, and is not
  ready, until `R+1` is applied.

The search now has both rules, and finds a violation without either. With an empty disk and a Byzantine validator it visits 308,390 states, for two heights with one block each and no vote after period 0.

Three executions in flight also leaked memory once they exceeded the cache: the oldest was evicted and repeated for its commit, while its child kept the first copy, and through it all earlier ones.
An execution now unlinks its applied ancestor. Keeping three whatever their size was rejected: at the block limit the bounds would allow a heap of 5.2 GiB even in long rounds. Pipelined rounds still reach three through the links.

## Only short intervals

At first every round of version 5 was pipelined. With 2 s rounds on simulated hosts that were short of packet time, late rounds then ran three at once, each through all four committee steps:
181 committee votes a round instead of 69, and 10 s a block instead of 3. A start of the whole network also lost period 0 of four rounds instead of two. Long intervals gain nothing from the overlap,
so it applies below 1 s. The header has the interval, so validators agree on the fence. A validator that is short of CPU time does not start on a committee quorum.

**Saturated links at a short interval.** On hosts that could not carry 250 ms rounds, blocks took about twice as long as without the start on a committee quorum. There were two causes: that start,
and the copies of votes, which any long delay turned on, so that a queue doubled its own load. Copies help only if they overtake, and a proposal that arrives before its priority shows that.

32 validators on 4 simulated hosts, one seed. Cells are the **interval / time from a build to its application** in ms, by the time for a packet. "Distant" has links of 100 to 200 ms and no queue.

| Rule | 200 µs | 300 µs | 400 µs | 600 µs | Distant |
| --- | --- | --- | --- | --- | --- |
| Before | 352 / 764 | 654 / 1411 | 964 / 2023 | 2263 / 4716 | |
| Never start on a committee quorum | 321 / 452 | 703 / 965 | 1189 / 1679 | 2322 / 3122 | |
| No copies of votes behind a queue | 314 / 576 | 475 / 986 | 745 / 1614 | 1929 / 4063 | 352 / 861 |
| Also no such start behind a queue | 335 / 510 | 519 / 730 | 815 / 1116 | 1830 / 2722 | 647 / 933 |
| **Also no such start above a delay of 400 ms** | 314 / 576 | 490 / 916 | 781 / 1356 | 1759 / 2761 | 352 / 861 |

A receiver cannot tell a short queue from distance, so at 200 µs a block still takes a quarter longer than without that start. The WAN and jitter profiles are unchanged. An adaptive interval was not built.

The first round of an epoch needs no exception: its seed is fixed from the middle of the epoch before.

## Cheaper votes

A stake vote carries its y coordinate beside the compressed signature. Replacing the signature by its uncompressed form has the same size, but evidence and certificates would need two
representations, and here a wrong value only costs the old decompression.

`BenchmarkRound`, in CPU ms for a round among 2,000 validators without packets and syncs, in two runs on a loaded host. It measures the y coordinate, the batch of committee signatures and the
cached key sums together.

| Role | Before | After |
| --- | --- | --- |
| Ordinary | 24.3; 21.8 | 20.8; 18.5 |
| Aggregator | 128; 122 | 38; 38 |

The largest remaining cost of an ordinary validator is about 50 VRF proofs, which cannot be batched.

## A slow disk wrote each failed period twice

Fewer messages changed the simulator's random draws, and `TestLedgerAdvancesWithSlowQuorum` failed for a needed validator with 35 s writes. Before the change, 35 of 200 other seeds failed too:
six writes often took over the test's 4 minutes. A timeout needs only its period and lock on the disk, so it now shares an outstanding write that has both. None of the 200 fails.
