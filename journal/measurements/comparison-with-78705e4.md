# Comparison with 78705e4

One quiet host with 32 AMD EPYC vCPUs. Each commit ran its own lab with the scenario's seed, three times, alternately, 78705e4 first. A list has one figure for each run, and times are in seconds.
**Cores** is the mean for each validator. **Host CPU** is the share of the cores that the scenario was confined to.

## `gateway-faults-64`

On 24 cores, beside `targeted-200`. The warm-up was cut from 8 to 6 s and the load from 90 to 72 s. The faults keep their lengths, and start at 8, 29 and 50 s instead of 10, 35 and 60 s.

| Figure | 78705e4 | 69fa9750 |
| --- | --- | --- |
| p99 | 3.00, 2.75, 2.76 | 2.70, 2.74, 2.71 |
| Worst firm's p99 | 3.40, 3.15, 2.96 | 2.77, 3.08, 2.76 |
| p99 in the worst fault | 3.26, 3.44, 2.90 | 2.71, 2.80, 2.78 |
| Slowest transfer | 4.38, 4.04, 3.31 | 3.20, 3.54, 3.31 |
| Longest drain | 5.9, 0, 0 | 0, 0, 0 |
| Longest gap | 2.36, 2.08, 2.24 | 2.32, 2.27, 2.22 |
| Longest catch-up | 7.3, 4.5, 3.6 | 2.7, 3.9, 2.5 |
| Unresolved; violations | 0; 0 | 0; 0 |
| Cores | 0.210, 0.188, 0.190 | 0.141, 0.146, 0.140 |
| Peak memory, MiB | 273, 272, 266 | **356, 352, 332** |
| Bytes received for each payload byte | 1.39, 1.39, 1.39 | **1.47, 1.47, 1.48** |
| Host CPU, % | 63, 57, 58 | 43, 44, 42 |

## `wan-64`

On 24 cores. The warm-up was cut from 10 to 6 s, and the load from 120 to 20 s.

| Figure | 78705e4 | 69fa9750 |
| --- | --- | --- |
| p50 | 1.54, 1.54, 1.49 | 1.45, 1.49, 1.50 |
| p99 | 2.57, 2.54, 2.50 | 2.44, 2.53, 2.51 |
| Worst firm's p99 | 2.70, 2.58, 2.57 | 2.50, 2.62, 2.57 |
| Slowest transfer | 2.80, 2.73, 2.64 | **2.87, 2.86, 2.88** |
| Longest gap | 2.07, 2.05, 2.05 | 2.04, 2.24, 2.10 |
| Unresolved; violations | 0; 0 | 0; 0 |
| Cores | 0.180, 0.190, 0.178 | 0.129, 0.139, 0.136 |
| Peak memory, MiB | 145, 140, 135 | **156, 162, 158** |
| Bytes received for each payload byte | 1.38, 1.37, 1.37 | **1.46, 1.46, 1.46** |
| Host CPU, % | 52, 55, 51 | 37, 40, 39 |

## `targeted-200`

**200b74a5 meets the target of 6.5 s, but is still slower than 78705e4.** It ran alone on 32 cores. The warm-up was cut from 10 to 4 s and the load from 70 to 55 s. The fault keeps its length, and starts at 4 s.

| Figure | 78705e4 | 200b74a5 |
| --- | --- | --- |
| p50 | 1.79, 1.83, 1.79 | **2.40, 2.52, 2.26** |
| p99 | 3.17, 3.21, 3.13 | **5.46, 5.85, 5.01** |
| Worst firm's p99 | 3.88, 4.60, 4.48 | **8.60, 10.18, 7.44** |
| Slowest transfer | 4.10, 4.60, 4.48 | **9.17, 10.28, 7.44** |
| Drain | 2.83, 2.75, 2.88 | **2.89, 2.99, 4.23** |
| Longest gap | 2.13, 2.05, 2.06 | **2.26, 2.26, 2.27** |
| Unresolved; violations | 0; 0 | 0; 0 |
| Cores | 0.054, 0.052, 0.051 | 0.039, 0.040, 0.037 |
| Peak memory, MiB | 74, 74, 76 | **84, 86, 88** |
| Bytes received for each payload byte | 3.09, 3.10, 3.07 | 3.05, 3.00, 2.93 |
| Host CPU, % | 34, 32, 32 | 24, 25, 24 |

Before [the fix in 24e1d1c6](../bugs/forwards-behind-frozen-batchers.md), the same method missed the target:

| Figure | 78705e4 | c36b82bf |
| --- | --- | --- |
| p50 | 1.79, 1.80, 1.83 | **4.49, 3.65, 4.27** |
| p99 | 3.11, 3.17, 3.22 | **18.2, 16.0, 12.9** |
| Worst firm's p99 | 4.20, 4.43, 4.77 | **19.6, 17.4, 15.3** |
| Drain | 2.9, 2.9, 2.8 | **5.0, 5.0, 4.9** |
| Longest gap | 2.38, 2.10, 2.29 | 2.05, 2.29, 2.25 |
| Unresolved; violations | 0; 0 | 0; 0 |
| Cores | 0.056, 0.054, 0.053 | 0.036, 0.034, 0.036 |
| Peak memory, MiB | 73, 74, 72 | **85, 84, 85** |
| Bytes received for each payload byte | 3.18, 3.10, 3.14 | 2.50, 2.45, 2.67 |
| Host CPU, % | 35, 34, 34 | 23, 22, 23 |

The next runs also precede the fix. They were uncut, on 8 cores, beside `gateway-faults-64`. I had wrongly expected those cores to be half idle. The shortage of CPU time hurts 78705e4 more, and hides the regression.

| Figure | 78705e4 | 69fa9750 |
| --- | --- | --- |
| p50 | 19.1, 17.9, 20.6 | 7.6, 8.3, 8.1 |
| p99 | 54.1, 57.2, 54.4 | 31.3, 30.9, 38.7 |
| Worst firm's p99 | 59.4, 60.9, 59.5 | 37.8, 40.3, 41.8 |
| Drain | 18.0, 17.7, 17.9 | 6.1, 7.9, 8.2 |
| Longest gap | 6.0, 16.1, 6.0 | 2.6, 2.6, 2.5 |
| Unresolved; violations | 0; 0 | 0; 0 |
| Cores | 0.027, 0.026, 0.026 | 0.024, 0.024, 0.023 |
| Peak memory, MiB | 78, 78, 79 | **90, 98, 105** |
| Bytes received for each payload byte | 1.64, 1.69, 1.65 | **2.01, 2.03, 2.02** |
| Host CPU, % | 80, 78, 77 | 67, 68, 66 |

One run of 552e5fdc on another host, whose 32 cores other work shared (76% busy), had a p99 of 13.8 s, a drain of 8.5 s and no violation.

## `byzantine-120`

On 27 cores, beside `short-of-cpu-200`. The warm-up was cut from 10 to 5 s and the load from 300 to 252 s. The faults keep their lengths, and start every 27 s from 3 s, so each one's figures include some of the next.
The first run of each commit was disturbed: the virtual CPUs waited for the host's.

| Figure | 78705e4 | e9f0efbf |
| --- | --- | --- |
| Wait of all virtual CPUs | 476, 54, 68 | 276, 23, 30 |
| p99 | 6.0, 29.1, 30.8 | 18.2, 29.2, 31.0 |
| Worst firm's p99 | 6.4, 29.9, 31.4 | 19.0, 30.0, 31.7 |
| The same under `equivocate` | 4.4, 5.0, 4.0 | **6.4,** 4.2, **5.7** |
| `withhold_body` | 4.1, 4.1, 4.1 | 4.2, 4.1, **6.5** |
| `late_priority` | 6.7, 4.0, 4.1 | 4.1, 4.1, 4.1 |
| `invalid_block` | 6.0, 4.2, 4.2 | 5.0, 4.2, 4.6 |
| `invalid_votes` | 8.6, 5.0, 5.0 | 6.2, 5.6, 5.7 |
| `drop_relay` | 5.5, 4.6, 4.3 | 3.9, 4.7, **6.3** |
| `flood` | 11.1, 13.5, 7.4 | **20.1,** 4.8, 7.0 |
| `censor` | 4.6, 4.8, 3.9 | **18.6, 5.0, 5.7** |
| `twins` | 3.8, 32.7, 34.3 | 20.4, 34.5, 35.9 |
| Drain after `twins` | 0, 16.4, 16.1 | 0, 16.2, 14.2 |
| Longest gap | 4.7, 27.0, 28.3 | 15.0, 27.5, 29.6 |
| Unresolved; violations | 0; 0 | 0; 0 |
| Cores | 0.120, 0.104, 0.104 | 0.088, 0.073, 0.078 |
| Peak memory, MiB | 198, 203, 186 | **554, 256, 302** |
| Bytes received for each payload byte | 2.26, 2.17, 2.15 | **2.61, 2.25, 2.27** |
| Host CPU, % | 59, 50, 49 | 43, 35, 37 |

In four runs, blocks stopped for most of the `twins` partition. In the first run of e9f0efbf, a block took 14 s from its proposal to its certificate at the end of `censor`, without an extra period.
A stall of the host would explain that, but the logs were not kept, so it is not established.

## `short-of-cpu-200`

Uncut, on 5 cores, in the same runs as `byzantine-120`.

| Figure | 78705e4 | e9f0efbf |
| --- | --- | --- |
| p50 | 6.6, 4.2, 5.1 | 4.2, 3.5, 3.7 |
| p99 | 13.8, 7.0, 8.3 | 5.6, 4.7, 5.0 |
| Worst firm's p99 | 17.6, 7.8, 10.4 | 5.9, 6.8, 6.6 |
| Longest gap | 4.2, 2.5, 3.8 | 2.4, 2.1, 2.2 |
| Unresolved; violations | 0; 0 | 0; 0 |
| Cores | 0.023, 0.022, 0.023 | 0.021, 0.020, 0.021 |
| Peak memory, MiB | 73, 69, 72 | **91, 84, 88** |
| Bytes received for each payload byte | 1.87, 1.91, 1.90 | **2.01, 2.06, 2.04** |
| Host CPU, % | 98, 90, 96 | 90, 81, 86 |

## `repeated-partitions-131`

**This is a regression, whose cause was not investigated.** It ran alone on 32 cores. The warm-up was cut from 9 to 5 s, the first phase from 29 to 19 s and the last from 91 to 75 s.
All five partitions keep their lengths. The second stake change, the long partition and the short ones start 10 s earlier, and the one-way partition 18 s earlier. Both clock skews are 18 s shorter.
The drains overlap later faults, and the shorter load raises the share of delayed transfers, so the percentiles are not those of the uncut scenario.

| Figure | 78705e4 | 200b74a5 |
| --- | --- | --- |
| Wait of all virtual CPUs | 31, 3, 6 | 9, 4, 2 |
| p50 | 8.9, 6.0, 6.9 | **11.1, 9.3, 9.4** |
| p99 | 36.4, 32.5, 33.5 | **45.4, 37.7, 35.2** |
| Worst firm's p99 | 38.5, 34.4, 35.3 | **55.3, 46.1, 40.3** |
| Slowest transfer | 48.4, 42.9, 45.0 | **61.8, 50.7, 49.8** |
| p99 in the long partition | 39.0, 34.7, 35.3 | **53.4, 44.2, 39.9** |
| In the worst short partition | 19.1, 14.1, 12.1 | **21.3,** 12.8, 13.4 |
| In the one-way partition | 14.4, 13.9, 14.9 | **15.6, 14.5, 16.0** |
| Drain after the long partition | 46.7, 30.3, 32.4 | 45.7, **40.4, 40.3** |
| Longest gap after it | 3.2, 3.9, 3.4 | **4.8, 5.7, 5.4** |
| Longest time from a partition's end to a block | 2.4, 1.7, 1.5 | 1.2, 1.9, 1.9 |
| Longest gap | 25.4, 25.5, 25.3 | **25.9, 26.1, 26.1** |
| Unresolved; violations | 0; 0 | 0; 0 |
| Cores | 0.126, 0.115, 0.119 | 0.094, 0.085, 0.085 |
| Peak memory, MiB | 266, 279, 267 | **471, 468, 419** |
| Bytes received for each payload byte | 1.58, 1.60, 1.61 | **2.03, 1.83, 1.84** |
| Host CPU, % | 55, 50, 51 | 40, 36, 36 |

## Not compared

`minority-faults-1000` needs several hosts.
