# What the fixes cost

Each scenario ran six times on an otherwise idle 32-core host, alternating between 6024621 and the fixed code, with the scenario's own seed. Every run of this table certified every transfer, and had no violation.
docs/performance.md has the main measures; these are the others, in the order of the runs.

| Scenario | Fixed commit | Measure | 6024621 | Fixed |
| --- | --- | --- | --- | --- |
| `wan-64` | 3c158bb | Cores for each validator | 0.215, 0.200, 0.213 | 0.199, 0.198, 0.208 |
| | | Largest process, MiB | 305, 314, 288 | 274, 296, 291 |
| `recovery-24` | 3c158bb | Cores for each validator | 0.259, 0.253, 0.283 | 0.273, 0.256, 0.278 |
| | | Largest process, MiB | 541, 595, 584 | 569, 624, 568 |
| `partition-64` | 2249383 | p50, s | 22, 16, 13 | 30, 34, 26 |
| | | Bytes written for each payload byte | 1.71, 1.71, 1.72 | 1.98, 1.94, 2.17 |
| `capacity-4` | b260c2c | Cores for each validator | 3.73, 3.30, 3.36 | 3.29, 3.41, 3.27 |
| | | Largest process, MiB | 1,642, 1,492, 1,522 | 1,597, 1,633, 1,464 |
| `repeated-partitions-131` | e99ed1a | First drain, s | 78, 51, 42 | 34, 26, 31 |
| | | Largest process, MiB | 517, 405, 380 | 302, 264, 263 |

`short-of-cpu-200` ran in the same way on 5 cores, against e99ed1a. The third run of 6024621 collapsed, with 2,693 transfers unresolved. The host took 14 s of CPU time from that run, and 0.1 s from each other one,
so the fixed code did not face the same shortage there. It received 1.93 bytes for each payload byte, and 6024621 2.4 to 2.9.

Without a fault, and after a halt whose clients stay with their own validators, no cost is measurable.

In `partition-64`, whose clients retry at arbitrary validators, the drain is 26 s longer and the gap 1.8 s longer, by the medians. The likely cause is the window through which
[copies now leave after a halt](../bugs/collapse-under-cpu-shortage.md), which prevents the collapse of `repeated-partitions-131`. The fixes were not measured apart, so that is not established.

## Unpaired runs

The runs of docs/performance.md under "A shortage of CPU time" are of 5d13c78, except the two with unresolved transfers: that on 4 cores is of e99ed1a, and that on 3 of a552e61 or earlier.
The host's speed decides them. In the slow phase of the first, d6fd23a left 7,305 transfers unresolved on 4 cores, and `thousand-one-host` had a p99 of 84 s.
The schedules of `recovery-1000` and `minority-faults-1000` ran with only `validators.count` and the name changed.

## The runs against 6024621, alternately on one idle host

| Scenario | Measure | 6024621 | Fixed |
| --- | --- | --- | --- |
| `wan-64` | p99 | 2.56, 2.48, 2.48 s | 2.47, 2.49, 2.49 s |
| `recovery-24` | Drain | 10.3, 10.6, 10.4 s | 11.0, 10.2, 10.6 s |
| | Gap | 2.4, 2.6, 2.6 s | 2.2, 2.7, 3.1 s |
| `partition-64` | Drain | 70, 59, 56 s | 85, 86, 75 s |
| | Gap | 3.6, 3.2, 3.3 s | 5.7, 5.0, 5.1 s |
| | p99 | 89, 87, 78 s | 79, 84, 73 s |
| | Largest process | 518, 619, 558 MiB | 765, 835, 687 MiB |
| `repeated-partitions-131` | Longest wait for a block after a heal | 6.6, 1.8, 2.6 s | 1.8, 2.1, 1.7 s |
| | p99 | 66, 47, 43 s | 33, 35, 33 s |
| `short-of-cpu-200` on 5 cores | p99 | 10.1, 5.7 s, and unresolved transfers | 8.0, 5.1, 4.7 s |
| `capacity-4` | p99 | 4.2, 2.7, 2.5 s | 2.5, 4.9, 2.5 s |
