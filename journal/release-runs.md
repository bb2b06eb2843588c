# The runs behind the figures

## Commits

| Runs | Commit | Later changes that can affect them |
| --- | --- | --- |
| `minority-faults-1000` | 3213386 | Everything from "Validators that are short of CPU" on in [shared-window.md](shared-window.md) |
| `reference-1000`, `recovery-1000`, `capacity-64` on 64 hosts, overload and CPU ratios | aaf0b3e or just before | No data for a dead minority; longer turns in a backlog; large transactions fill a batch |
| Most one-host runs, the simulated attacks, `capacity-64` on 12 hosts | b87d491 | Large transactions fill a batch |
| One-host drains, `capacity-4-files`, `overload-8`, the rolling upgrade | 79febbe | None |

The first `byzantine-120` run is of fecad32. `recovery-1000` drained in 38 s on 3213386 and in 52 s on aaf0b3e, on different sets of hosts; ec07d0b took 42 s.

## Against ec07d0b

Pairs ran one after the other, or side by side, with the same seed.

| Scenario | Measure | New | ec07d0b |
| --- | --- | --- | --- |
| `load-step-12` | Worst second's p99 | 4.5, 4.4, 4.4, 4.4 s | 8.2, 12.4, 12.6, 14.3 s |
| `recovery-24`, before 79febbe | Drain | 16.1, 14.0 s | 20.9, 16.6 s |
| `capacity-4` | Completed; p99 | 96,900/s; 2.8 s | 76,300/s; 50 s |
| `wan-64`, 34 s | p99 | 2.54 s | 2.61 s |
| `partition-64`, with 50 s of load after the heal | Drain; gap | 67 s; 7.2 s | 61 s; 2.6 s |

The last two rows used ec07d0b's data plane under the new lab. Both had looked like regressions against its earlier figures, 2.41 s and 44 to 48 s, and most of that was the host.
The gap of `partition-64` is a regression: the capacity starts at 11 MB/s, twice what those cores carry, so the first large block lists batches that the slowest third lacks.
