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

## What the first design missed

It extended the restart fence to `(R+2, 0)`, for the early prepare. A state search of prepares, commits and timeouts found that enough. Rewriting the fence's argument found two more gaps,
because a lock in `R+1` no longer shows that a quorum has reached `R+1`:

- A validator in `R+1` also proposes and votes in committees of `R+3`. Doing so again after a restart is evidence against an honest validator. The fence covers `(R+3, 0)`.
- It can commit in `(R+1, 0)` while its peers still report `R`. On an empty disk it would then time out there without its lock, as a faulty validator does. It now stays silent, and is not
  ready, until `R+1` is applied.

## Only short intervals

At first every round of version 5 was pipelined. With 2 s rounds on simulated hosts that were short of packet time, late rounds then ran three at once, each through all four committee steps:
181 committee votes a round instead of 69, and 10 s a block instead of 3. A start of the whole network also lost period 0 of four rounds instead of two. Long intervals gain nothing from the overlap,
so it applies below 1 s. The header has the interval, so validators agree on the fence. A validator that is short of CPU time does not start on a committee quorum.

The first round of an epoch needs no exception: its seed is fixed from the middle of the epoch before.

## Cheaper votes

A stake vote carries its y coordinate beside the compressed signature. Replacing the signature by its uncompressed form has the same size, but evidence and certificates would need two
representations, and here a wrong value only costs the old decompression.

## A slow disk wrote each failed period twice

Fewer messages changed the simulator's random draws, and `TestLedgerAdvancesWithSlowQuorum` failed for a needed validator with 35 s writes. Before the change, 35 of 200 other seeds failed too:
six writes often took over the test's 4 minutes. A timeout needs only its period and lock on the disk, so it now shares an outstanding write that has both. None of the 200 fails.
