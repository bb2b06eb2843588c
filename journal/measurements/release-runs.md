# The runs behind the figures

## Commits

| Runs | Commit | Later changes that can affect them |
| --- | --- | --- |
| `minority-faults-1000` | 3213386 | Everything from "Validators that are short of CPU" on in [shared-window.md](../decisions/shared-window.md) |
| `reference-1000`, `recovery-1000`, `capacity-64` on 64 hosts, overload and CPU ratios | aaf0b3e or just before | No data for a dead minority; longer turns in a backlog; large transactions fill a batch |
| `jitter-64`, `slow-links-64`, `fast-rounds-64`, `headroom-24`, `capacity-64` on 12 hosts | b87d491 | Large transactions fill a batch |
| The first three of `capacity-4-files` | 79febbe | "Retry copies at every validator" |
| The first run of most one-host faults and drains, `partition-64`, `overload-8`, `cpu-starvation-24` | 1b9916b | A requeued copy is taken once |
| Their second run, the pairs below, `thousand-one-host`, `wan-64`, the rolling upgrade | 4a6daee | Silence is measured in stake |
| Their third run, the simulated attacks, `peak-failure-64` | 79dede0 | That stake is a half, not a third |

Each row is also affected by the changes of the rows below it. `recovery-1000` drained in 38 s on 3213386 and in 52 s on aaf0b3e, on different sets of hosts; ec07d0b took 42 s.

## Against ec07d0b

Pairs ran one after the other, or side by side, with the same seed.

| Scenario | Measure | New | ec07d0b |
| --- | --- | --- | --- |
| `load-step-12` | Worst second's p99 | 4.6, 4.3, 4.3 s | 10.9, 14.3, 14.5 s |
| `recovery-24` | Drain | 11.3, 10.1, 10.1 s | 18.8, 16.3, 16.4 s |
| | Gap | 2.4, 2.1, 2.3 s | 5.1, 3.7, 3.1 s |
| `capacity-4` | Completed each second | 96,600, 97,000, 96,200 | 60,100, 70,800, 54,300 |
| | p99 | 2.6, 2.5, 3.8 s | 72, 62, 83 s |
| `wan-64`, 34 s | p99 | 2.54 s | 2.61 s |
| `partition-64`, with 50 s of load after the heal | Drain; gap | 67 s; 7.2 s | 61 s; 2.6 s |

The last two rows precede 1b9916b, and used ec07d0b's data plane under the new lab. Both had looked like regressions against its earlier figures, 2.41 s and 44 to 48 s, and most of that was the host.
The gap of `partition-64` was one: the capacity starts at 11 MB/s, twice what those cores carry. With the bound of the workers' rate it is 3.1 s.

Before 1b9916b, `capacity-4` had worst seconds of 2.8, 3.6, 52 and 3.3 s, and `cpu-starvation-24` and `overload-8` had 9.8 s and 2,020/s. The last two are now 11.5 s and 1,880/s, in one run each and not alternated.
One later pair of `cpu-starvation-24` had 7.8 s before the bound of the workers' rate and 9.6 s with it, so that bound may cost a drain with few senders about 2 s.
