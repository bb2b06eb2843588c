# The first data plane on the recovery scenarios

## Problem

The data plane and the Go client are about to be replaced. The scenarios that judge the replacement are new, so
the old code needs figures on them, from the same lab.

## Method

Commit 685be1e has the lab's new fields, and the `mempool`, `broadcast` and `client` packages of d6fd23a unchanged.
Each scenario ran once, with its own seed, on an otherwise idle virtual machine with 32 vCPUs of an AMD EPYC:

```sh
dovetail-lab run scenarios/NAME.json --report report.json
```

The basic run of `recovery-24` changes only `load.client`. `overload-8` and `targeted-200` ran at the same time, on 8
and on the other 24 cores. One run shows no spread: three earlier runs like `recovery-24` drained in 47 to 77 s.

## Results

Every valid transfer got an outcome and no promise was violated, except in `capacity-4`.

| scenario | figure | result | target | host CPU |
| --- | --- | --- | --- | --- |
| `recovery-24`, library | `drain_ms` | 59.9 s | 15 s | 74% |
| | `max_transfer_gap_ms` | 7.5 s | 4 s | |
| `recovery-24`, basic | `drain_ms` | 48.5 s | 20 s | 32% |
| | `max_transfer_gap_ms` | 7.8 s | 4 s | |
| `partition-64` | `drain_ms` | 69.1 s | 45 s | 52% |
| | `max_transfer_gap_ms` | 3.6 s | | |
| `gateway-faults-64` | p99: frozen gateways, one-way partition, 27% of stake frozen | 15.5 s, 2.55 s, 13.6 s | 4.0 s | 45% |
| | slowest transfer | 16.9 s | 7 s | |
| `site-restart-48` | `catch_up_ms` | 76.9 s | 30 s | 33% |
| | worst second's p99 | 4.1 s | 4 s | |
| `overload-8` | completed during the overload | 1,534/s | 2,100/s | 34% of 8 cores |
| | p99 under 3 s again | 35 s after it | 25 s | |
| `cpu-starvation-24` | `drain_ms` | 18.7 s | 10 s | 35% |
| `targeted-200` | p99 during the attack | 39.2 s | 6.5 s | 28% of 24 cores |
| `capacity-4` | completed at an offered 100,000/s | 17,695/s | | 61% |

| scenario | offered | p50 | p99 | `usual_p99` | `overloaded` responses | the lab's cores |
| --- | --- | --- | --- | --- | --- | --- |
| `recovery-24`, library | 400,519 | 24.4 s | 68.2 s | 4.58 s | 1,009,326 | 9.6 |
| `recovery-24`, basic | 400,519 | 12.2 s | 56.4 s | 4.53 s | 975,681 | 1.7 |
| `partition-64` | 641,880 | 11.8 s | 99.3 s | 2.60 s | 2,553,394 | 1.7 |
| `gateway-faults-64` | 360,017 | 1.64 s | 12.8 s | 2.67 s | 7,678 | 1.8 |
| `site-restart-48` | 489,869 | 1.79 s | 3.13 s | 2.68 s | 7,221 | 1.3 |
| `overload-8` | 465,264 | infinite | infinite | 2.58 s | 301,519 | 1.0 |
| `cpu-starvation-24` | 320,102 | 2.08 s | 30.0 s | 2.44 s | 596,603 | 3.9 |
| `targeted-200` | 14,005 | 2.55 s | 38.1 s | 2.73 s | 0 | 0.3 |
| `capacity-4` | 6,036,743 | infinite | infinite | 2.18 s | 74,593,650 | 8.8 |

## What the figures do and do not show

- The old code misses the target of every scenario that has one.
- `capacity-4` violates `transfers_resolve`: 3,658,138 transfers had no outcome 60 s after the load.
- In `overload-8`, 246,401 transfers expired. The basic client got no answer to 1.8 million attempts. The 55 s after
  the overload completed 2,697/s. That includes late answers, so it is no measure of the two cores' capacity.
- In `site-restart-48`, the last of the restarted validators caught up 7 s after the load had ended.
- The library run of `recovery-24` is the least clean. That client makes one HTTP request for each call, the lab used
  9.6 cores, and its p99 send delay was 1.1 s. I did not profile how those cores divide between the client and its
  recording. The two `recovery-24` runs together also waited 343 core-seconds for the physical host, against under 12 for the others.
- The lab offered the load of `capacity-4` with a p99 send delay of 288 ms, while it also retried 75 million refusals.
  Against a server that settles everything, `BenchmarkOfferCapacityLoad` delivers 99,855 of 100,000 transfers/s.
