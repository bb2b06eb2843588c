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
