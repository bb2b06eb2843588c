# Use of rented machines

All on 2027-01-08, on virtual machines with AMD EPYC processors. Their traffic passes through tunnels that run on
their own cores: 26,000 datagrams/s each way cost about 1.5 cores, and 40,000 cost 1.8.

| Time (UTC) | Machines | Runs | Core-hours |
| --- | --- | --- | --- |
| 06:54 to 07:51 | 8 with 4 cores; idle for the last 30 minutes | First multi-host runs, tunnel measurement, 34 fuzz targets | 30 |
| 07:08 to 07:16 | 20 with 8 cores | `crashes-120`, `byzantine-120`, generated seeds 1 to 24, 240,000 simulator seeds | 24 |
| 08:12 to 08:21 | 8 with 4 cores | Faults from outside | 5 |
| 08:12 to 08:41 | 28 with 8 cores | Fault scenarios twice, generated seeds 101 to 124, 1,000,000 simulator seeds, 36 fuzz targets | 105 |
| 08:12 to 08:41 | 125 with 8 cores, and 100 more from 08:27 | `reference-1000` twice, `reference-1000-failure`, `reference-2000`, sizes and variants | 690 |

The total is 835 core-hours by the provider's meter; the rows are estimates. Starting machines and collecting histories while they were idle took about a quarter of it.

## Later on the same day

| Time (UTC) | Machines | Runs | Core-hours |
| --- | --- | --- | --- |
| 09:21 to 11:14 | 4 with 4 cores | `hour-8` at 772ae2f; test repetitions; 25 minutes of `hour-8` at 1129dce | 30 |
| 09:21 to 11:10 | 2 with 8 cores, and 2 more from 09:40 | 250 validators on one machine; partition, overload and burst experiments; memory profiles | 53 |
| 10:50 to 11:14 | 246 with 8 cores, released in groups from 11:03 | `reference-2000`, `reference-1000-failure`, `reference-1000`, sizes, 18 variants, four `byzantine-120`, `partition-64`, 21 generated scenarios, 1,000,000 simulator seeds | 675 |
| 11:15 to 11:52 | 1 with 6 cores and 1 with 2 | 14.4 million transfers on three validators; one fuzz target | 5 |

That is 763 core-hours, and 1,598 in all. Starting the 246 machines took 100 of them. The second hour-long run was stopped
to stay under 1,600, because released machines still carried a minimum charge of 63 cores.
