# What the fixes cost

Each scenario ran six times on an otherwise idle 32-core host, alternating between 6024621 and the fixed code, with the scenario's own seed. Every run certified every transfer, and had no violation.
docs/performance.md has the main measures; these are the others, in the order of the runs.

| Scenario | Fixed commit | Measure | 6024621 | Fixed |
| --- | --- | --- | --- | --- |
| `wan-64` | 3c158bb | Cores for each validator | 0.215, 0.200, 0.213 | 0.199, 0.198, 0.208 |
| | | Largest process, MiB | 305, 314, 288 | 274, 296, 291 |
| `recovery-24` | 3c158bb | Cores for each validator | 0.259, 0.253, 0.283 | 0.273, 0.256, 0.278 |
| | | Largest process, MiB | 541, 595, 584 | 569, 624, 568 |
| `partition-64` | 2249383 | p50, s | 22, 16, 13 | 30, 34, 26 |
| | | Bytes written for each payload byte | 1.71, 1.71, 1.72 | 1.98, 1.94, 2.17 |

Without a fault, and after a halt whose clients stay with their own validators, no cost is measurable.

In `partition-64`, whose clients retry at arbitrary validators, the drain is 26 s longer and the gap 1.8 s longer, by the medians. The likely cause is the window through which
[copies now leave after a halt](collapse-under-cpu-shortage.md), which prevents the collapse of `repeated-partitions-131`. The fixes were not measured apart, so that is not established.
