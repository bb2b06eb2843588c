# Figures of the first data plane

These runs were not repeated after the data plane was replaced, or only on other hardware.

## Method

Each row is one run of [the lab](../../docs/lab.md) with the default configuration, unless it gives a range. Every run in the tables had no
violation and certified every valid transfer. CPU is the mean of the validators, and memory is the largest. Runs on one host
are from commit 6f6d9ba. Runs on several hosts are from 1129dce, which differs in batcher failover, in its response to saturated
CPUs, and in the send burst of networks of up to 33 validators.

```sh
go build -o bin/dovetail-lab ./cmd/dovetail-lab
bin/dovetail-lab run scenarios/wan-64.json --report report.json --html report.html
```

| Hardware | Description |
| --- | --- |
| One host | A virtual machine with 32 vCPUs of an AMD EPYC (family 26, 2.6 GHz), 128 GiB, and ext4 on a virtual disk |
| N hosts | N virtual machines with 8 vCPUs of an AMD EPYC, run [with `--hosts`](../../docs/lab.md#several-hosts). Their traffic passes through tunnels that use about 1.5 of those cores, and their processors differ in speed by up to a factor of 2 |

## Latency and resources

| Scenario | Hardware | p50 | p99 | p99 target | Mean interval | Cores | MiB | Bytes received, written per payload byte |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `reference-1000` | 125 hosts | 2.67 s | **3.73 s** | 4.0 s | 2.000 s | 0.22 | 230 | 1.87, 1.31 |
| `reference-2000`, started 70 s before the warm-up | 250 hosts | 2.91 s | 4.02 s | 4.2 s | 1.998 s | 0.23 | 244 | 1.93, 1.32 |
| `wan-64` | One host | 1.48 s | 2.50 s | 2.6 s | 1.999 s | 0.21 | 180 | 1.37, 1.29 |
| `jitter-64` | One host | 2.65 s | 3.71 s | 4.0 s | 1.999 s | 0.25 | 192 | 1.89, 1.29 |
| `slow-links-64` | One host | 3.46 s | 4.55 s | 5.2 s | 1.998 s | 0.22 | 216 | 1.37, 1.25 |
| `fast-rounds-64` | One host | 0.75 s | 1.04 s | 1.2 s | 0.500 s | 0.22 | 148 | 1.38, 1.32 |
| `headroom-24`, 16,000/s, four runs | One host | 1.67 to 1.75 s | 2.69 to 2.95 s | 3.0 s | 1.999 to 2.001 s | 0.85 to 0.90 | 414 | 1.38, 1.34 |
| `thousand-one-host`, 200/s, four runs | One host | 3.38 to 4.01 s | 4.50 to 5.46 s, missed twice | 5.0 s | 1.975 to 2.000 s | 0.02 to 0.03 | 76 | 2.18, 1.35 |

`thousand-one-host` met its target in the two runs that used at most 71% of the host's CPU, and missed it at 79% and 83%. In `jitter-64`
the worst firm's p99 is within 2% of the overall one. With `--query-each-transfer --feed-subscribers 60`, the p99 of `wan-64` is 2.53 s.

These variants use other seeds and 10 to 14 hosts. The first four run for 60 s.

| | `ingress` `any` | `ingress` `single` | 200 to 4,096 bytes at 930/s | Target |
| --- | --- | --- | --- | --- |
| `wan-64`, p99 | 2.54 s | 2.59 s | 2.607 s, missed | 2.6 s |
| `jitter-64`, p99 | 3.59 s | 3.51 s | 3.56 s | 4.0 s |
| `slow-links-64`, p99 | 4.51 s | 4.30 s | 4.49 s | 5.2 s |
| `fast-rounds-64`, p99 | 0.91 s | 0.99 s | 0.95 s | 1.2 s |
| `peak-failure-64`, p99 during the kill | 2.66 s | 2.64 s | 2.60 s | 4.0 s |
| `partition-64`, from healing to a p99 under 3 s | 27 s | 17 s | 25 s | 30 s |

## One transfer's wait

The network floor is a Monte Carlo estimate for 1,000 validators with no CPU, disk or queueing time, and one copy of
each vote. Its p99 is 3.73 s with 300 ms of jitter and 1% loss, and 2.38 s on the plain WAN. `reference-1000` matches it
because validators send votes twice under jitter, and the earlier copy makes up for the local work.

| Phase of `reference-1000` | p50 | p99 |
| --- | --- | --- |
| Submitted to proposed: three hops, batching, and up to 2 s until the next round | 1,608 ms | 2,639 ms |
| Proposed to first certified: six hops | 908 ms | 1,112 ms |
| First certified to answered at the client's validator | 148 ms | 282 ms |

On average a validator sends its prepare 503 ms after the proposal and its commit at 788 ms. It holds the certificate
at 1,046 ms and has applied the block at 1,061 ms. Local work on that path is 24 ms: 10 for execution, 4 for two vote
records and 11 for the commit.

## Scale

![A validator's CPU, its received bytes and the p99, for 16 to 2,000 validators](scaling.svg)

The load and links are those of `reference-1000`, with 8 validators on each host. Up to 250 validators, runs last 60 s.
`dovetail-lab plot` draws the figure from their reports. The mean CPU falls with size because each validator serves fewer
clients. At 1,000 validators:

- Step 0 votes named more than one block in 144 of 150 rounds. Step 0 still reached its threshold in all 150, and no
  round needed a second period.
- Priorities and proposal bodies were 0.4% of the payload, and all consensus messages 2.5%.

## Faults

| Scenario | Hardware | Result | Target |
| --- | --- | --- | --- |
| `peak-failure-64` | One host | p99 2.89 s while 30% of stake is dead; longest gap 2.37 s | 4.0 s; 4 s |
| `reference-1000-failure` | 167 hosts | p99 2.82 s during the kill; blocks resume 0.8 s after healing | 4.0 s; 6 s |
| | | p99 2.607 s away from the faults, missed | 2.6 s |
| `partition-64`, three runs | One host | No block during the cut; blocks resume 0.5 to 0.7 s after healing | none; 6 s |
| | | p99 under 3 s 46 to 55 s after healing, missed; longest gap on the way 4.2 s | 30 s |
| | 16 hosts | p99 under 3 s 24 s after healing | 30 s |
| `crashes-120` | One host | Blocks resume 3.4 s after a power loss of all validators; longest gap after the proposer's death 2.17 s | 10 s; 4 s |
| `byzantine-120` | One host | Longest gap under a `byzantine` behavior 2.7 s; the censored firm's p99 7.3 s; all 42 equivocators are named | 8 s; 8 s |

## Overload and long runs

| Scenario | Result |
| --- | --- |
| `overload-24`: 40,000/s for 10 s | The excess is refused as retryable, and its p99 is 30 s. The longest gap is 2.67 s |
| `burst-24`: one firm adds 36,000/s for 10 s | The other firms' p99 is 2.70 s, and the longest gap 2.15 s |
| `hour-8` with 4 validators and firms, on 16 vCPUs of the one host | p99 2.33 s and p99.99 2.50 s. The upper quartile of each second's p99 is 2.35 s in both the first and the last five minutes. Blocks resume 0.7 s after a restart. Mean memory is 153 MiB in the first five minutes, and 160 to 175 MiB in each later five |
| `wan-64` with 24 validators, of which one is wiped after 100 s; three runs | It catches up at 114,000 to 133,000 transfers/s. Each second's p99 is at most 2.47 s meanwhile, and 2.51 s before |

