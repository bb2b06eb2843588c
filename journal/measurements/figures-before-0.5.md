# Figures of releases before 0.5

The manual had these figures until release 0.5. They are of release 0.4 or earlier, and [the runs](release-runs.md) have their commits. Hardware and method are those of
[docs/performance.md](../../docs/performance.md), unless a section states others. CPU is the mean of the validators, and memory is the largest.

## Latency and resources

At 4,000 transfers/s, unless a row has another rate:

| Scenario | p50 | p99 | p99 target | Met | Cores | MiB | Bytes received per payload byte |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `reference-1000`, 125 hosts, 100 s | 2.67 s | 3.73 s | 3.8 s | Yes | 0.29 | 358 | 1.90 |
| `wan-64` | 1.59 s | 2.70 s | 2.5 s | No | 0.24 | 302 | 1.37 |
| `jitter-64` | 2.59 s | 3.65 s | 4.0 s | Yes | 0.23 | 305 | 1.90 |
| `slow-links-64` | 3.39 s | 4.52 s | 5.2 s | Yes | 0.20 | 298 | 1.40 |
| `fast-rounds-64` | 0.67 s | 1.00 s | 1.2 s | Yes | 0.25 | 259 | 1.41 |
| `headroom-24`, 16,000/s | 1.59 s | 2.61 s | 3.0 s | Yes | 0.80 | 475 | 1.35 |

The network floor is a Monte Carlo estimate for 1,000 validators with no CPU, disk or queueing time, and one copy of each vote. Its p99 is
3.73 s with 300 ms of reordering jitter and 1% loss, and 2.38 s on the plain WAN. Validators send votes twice under jitter, so they can beat it.

## Faults that leave a quorum

A firm's p99 is that of the worst firm during one fault.

| Scenario | Measure | Result | Target | Met |
| --- | --- | --- | --- | --- |
| `minority-faults-1000`, 125 hosts | A firm's p99; p99.99; catch-up | 6.4 s; 7.7 s; 35 s | 6 s; 7 s; 20 s | No |
| `recovery-1000`, 125 hosts | A firm's p99 from the kill on | 8.9 s | 7 s | No |
| `minority-faults-240` | Slowest transfer | 5.9, 5.7, 6.1 s | 7 s | Yes |
| `byzantine-120` | A firm's p99 under the worst behavior | 7.5, 6.8, 6.4 s | 7 s | In two |
| [Simulated attacks](../../docs/data-plane.md#simulator) | Seeds with a firm delayed by over two rounds | 17 of 2,006; p99 up to 14 s | None | No |
| `rolling-restart-64`, through connectors | A firm's p99 | 3.8, 3.3, 3.7 s | 7 s | Yes |
| `gateway-faults-64` | p99 in the worst fault; slowest transfer | 2.8 s; 3.3 s | 4.0 s; 7 s | Yes |
| `peak-failure-64` | p99 while 30% of stake is dead | 2.6 s | 4.0 s | Yes |
| `targeted-200` | p99 during the attack | 3.4 s | 6.5 s | Yes |
| `site-restart-48` | Worst second's p99 | 3.4, 4.6, 7.8 s | 4 s | In one |
| `load-step-12`, 25,000/s | Worst second's p99 | 4.6, 4.3, 4.3 s | 5 s | Yes |

## Recovery

The **drain** is the time from a fault's end to the last outcome that it delayed. The **gap** is the longest time between blocks with transfers after that end.

| Scenario | Drain | Gap | Targets | Met |
| --- | --- | --- | --- | --- |
| `recovery-24` | 14.0, 11.3, 10.1, 10.1 s | 3.2, 2.4, 2.1, 2.3 s | 12 s; 3 s | In three |
| The same with `client: basic` | 12.1, 11.8, 11.0 s | 3.1, 2.4, 2.2 s | 15 s; 3 s | The drain; the gap in two |
| `recovery-fast-links-12` | 8.5, 7.8, 8.7 s | 2.2, 2.7, 2.2 s | 10 s | Yes |
| `recovery-slow-links-48` | 8.2, 6.5, 6.9 s | 2.1 s in each | 12 s; 4 s | Yes |
| `cpu-starvation-24` | 11.5, 9.6 s | 2.1, 2.2 s | 10 s | In one |
| `partition-64` | 76 s | 3.1 s | 30 s | No |
| `recovery-1000`, 125 hosts; one validator ended a block behind | 52 s | 6.2 s | 28 s; 4 s | No |

In `overload-8`, eight validators on two cores complete 1,880 transfers/s during the overload, and the excess expires. Their p99 is under 4 s after 27 s.
Both miss their targets of 2,100/s and 25 s, because refusing the retries takes much of the CPU time.

## A shortage of CPU time

The host is near or beyond its limit. In the table, clients retry at arbitrary validators, and `taskset` selects the cores.

| Scenario | Unresolved | p99 | Mean round | MiB | Bytes received per payload byte |
| --- | --- | --- | --- | --- | --- |
| `short-of-cpu-200` on 4 cores | 0 of 17,922 | 53 s | 5.2 s | 85 | 1.67 |
| The same while the host was slower | 2,895, at 60 s after the load | | 5.3 s | 82 | 1.83 |
| The same on 3 cores, which the rounds alone nearly fill | 4,940, at 60 s after the load | | 8.0 s | 97 | 1.58 |

At 4,000 transfers/s, `recovery-1000` with 80 validators and `minority-faults-1000` with 100 keep one host 78 and 83% busy. Every transfer is certified, with a p99 of 63 and 39 s,
but the latency does not return to its level before the faults while the load lasts.

## Bottlenecks and known limits

| Scenario | Cause of the miss |
| --- | --- |
| `thousand-one-host` | The host's CPU, which is 84% busy: 31 validators on each core check the same votes at the same time |
| `wan-64` | Two validators share each core, which adds about 0.15 s to the floor |
| `recovery-1000`, `minority-faults-1000` | The CPU of the slowest hosts, at 8 validators each. The drain runs at about 6 MB/s, much of it in small batches |
| `recovery-24` | The links allow 8.5 s. In the slowest run, on a busy host, the first block came 3.2 s after the heal |
| `byzantine-120` | Clients also submit to the flooding validators, whose broadcasts the others ignore, and wait 5 s before they try another |
| `cpu-starvation-24` | A busy host, and probably the bound of the capacity by the workers' rate |
| `partition-64` | The host's CPU carries about 9,300 transfers/s, so the backlog needs 45 s. The transfers that full gateways had sent to other firms' validators follow it |
| `site-restart-48` | The shared links are full in the seconds after the kill, until senders avoid the dead firm, and in the burst. They drop votes too, so a round can be lost |
| Simulated attacks | In 9 of those seeds, a flood exceeds the links or CPUs, and each receiver sheds other batches. In 8, batchers or relays deliver to only some validators, and the others must repair or fetch. In three more, 1.3 to 1.5 copies are sent, and in one a late proposal lists batches that voters must fetch |

**A halt drains more slowly if clients retry at arbitrary validators,** because their copies pass through one batcher at a time.
The Go client and the connector stay with their own validators during a halt.

**Not measured with this data plane:** `reference-2000`, `reference-1000-failure` and `hour-8`. [The journal](first-data-plane-figures.md) has release 0.1's figures.

## Capacity

Except for `capacity-64`, the validators and their clients ran on one 32-vCPU EPYC guest, with default settings and 1 Gbit/s links. Each of four validators had 8 threads.
Every run in the table certified every valid transfer, with no violation. Cores are the mean over the run, and include the lab's link shaper.
The latency is the worst second's p99, from 6 s after the step.

```sh
dovetail-lab run scenarios/capacity-4.json --report report.json
```

| Scenario | Measure | Result | Target | Met |
| --- | --- | --- | --- | --- |
| `capacity-4`: 100,000/s, one signature each | Latency in each run | 2.8, 2.6, 3.2 s | 3.5 s | Yes |
| | Cores | 3.32, 3.26, 3.48 | 3.3 | In one |
| | Memory | 1.5 GiB | 2 GiB | Yes |
| `capacity-4-files`: 250,000/s, 50 to a signature | Latency in each run | 3.7, 16, 8.9, 3.8 s | 3.5 s | No |
| | Cores | 3.3 to 3.6 | 5 | Yes |
| | Memory | 2.3 to 2.5 GiB | 3 GiB | Yes |
| `capacity-4` at 200,000/s for 15 s; three runs | Outcomes that clients got in those 15 s | 97,000 to 98,000/s; the ledger applied 102,000 to 117,000/s | 90,000/s | Yes |
| | Longest round | 2.4 to 2.5 s | 3 s | Yes |
| `capacity-4-files` at 500,000/s for 15 s; three runs | Outcomes that clients got in those 15 s | 126,000 to 186,000/s; the ledger applied 166,000 to 203,000/s | 225,000/s | No |
| | Longest round | 2.4 to 2.6 s | 3 s | Yes |
| `capacity-64` cut to 12 validators, on 12 hosts with 8 vCPUs: 50,000/s | A firm's p99 | 3.5 to 6.4 s for eleven firms, and 42 s for one | 4 s | No |
| CPU time for each transfer at a validator without clients, over that of release 0.2 with single signatures | One signature each | 1.00: 42 to 47 µs against 41 to 46 | 0.85 | No |
| | 16 to a signature | 0.69: 30 to 33 µs | 0.45 | No |

On 64 hosts with only 5 vCPUs, `capacity-64` completed about 43,000/s. The slowest gateways lagged, and 354,000 transfers had no outcome 12 s after the load.

The CPU ratios are from `wan-64.json` cut to 12 validators and 12 s, with `"ingress": "single"`: the medians of three runs that alternate with release 0.2.
Both rates are near the limit of a guest whose host is busy. There `capacity-4` took 4.2 cores with latencies up to 4.0 s, and the slowest runs completed 78,000/s and 199,000/s. Overload results vary too. On a slower guest, with a variant of the lab's client, the first scenario completed 76,000 and 89,000/s, and one of
three runs of the second had a round of 3.4 s. A guest whose memory has never been touched is much slower in its first run, because the host must back each page.

### Bottlenecks

| Scenario | Final bottleneck |
| --- | --- |
| `capacity-4` | Signatures, a third of the CPU time. The busiest validator takes 48% of the requests, and verifies those in groups of about 50, at a higher cost each |
| `capacity-4-files` | The CPU on a busy host. Otherwise the 2 s round is most of the latency; the two executions and the commit add about 0.5 s |
| `capacity-64` | The slowest host's CPU, which also runs a tunnel and the lab's client. Its validator fell nine blocks behind, and the client had no other to use |
| Overload | The host's CPU. The validators use about 21 vCPUs, and the lab's retrying client 7. Many outcomes come after that client's timeout of 5 s |
| A validator without clients at 4,000/s | Signatures, and then system calls and thread wake-ups, which do not fall with shared signatures |

The ledger's stages for a block of 500,000 transfers of 200 bytes, from `BenchmarkRound` with 8 threads:

| Stage | Wall time | Rate that it allows | Cores |
| --- | --- | --- | --- |
| Arrival: hashes, ID and balance lookups, the log's write | 1.4 s on one core | 350,000/s for each core | All |
| Execution, twice in each round | 0.13 s | 1.9 million/s | Two for the ID claims and balances, and all for the rest |
| Commit, until the block is visible | 0.05 s | 10 million/s | All |
| Commit, including the wait for the index's previous flush | 0.2 s | 2.5 million/s | Several |

## Response times of the API and the commands

Times are in milliseconds, for one request at a time. They are from one run on 32 vCPUs of an AMD EPYC (2.6 GHz) with a virtual disk, under
other load, with the ledger in the page cache.

### Reads and payments

The **small** ledger has 1,000 transfers. The **large** one has 10 million, with references of up to 11 bytes, in 2.5 GB. The network has one validator, 100 ms rounds and 60 firms of
10,000 accounts. Payers are skewed, and a full block has about 14,000 transfers. Each sample draws a new input, uses the operator's listener, and checks its output.

```sh
go build ./cmd/dovetail
go run ./internal/testtools/interfacebench -dir large -transfers 10000000 build
go run ./internal/testtools/interfacebench -dir large -transfers 10000000 -seed 4711 measure
```

These have a median under 1 ms on both ledgers: status, transfer, account, returned amount, rejections, governance history, versions, block, snapshot, handoffs, genesis, registry,
diagnosis, evidence and health. A payee's stream has its event within 0.2 ms of the payer's outcome.

| Request | Small, median | Large, median | Large, maximum | Its cost follows |
| --- | --- | --- | --- | --- |
| Receipt, or proof for a return | 0.6 | 27 | 49 | The block's size |
| Receipt from one of 16 cached blocks | 0.5 | 0.7 | 27 | |
| Transfer by position | 0.6 | 3.8 | 13 | |
| Statement of a payer, 20 blocks | 0.5 | 1.4 | 66 | Its entries |
| Statement of the busiest account: 47 MB | 0.6 | 1,118 | One sample | |
| Feed page of up to 1,000 | 0.5 | 8.5 | 13 | All firms' entries in its range |
| Event stream of the busiest firm: 688 MB | 2.0 | 13,418 | One sample | |
| Up to 1,000 accounts | 1.8 | 14 | 19 | |
| Report of a firm, 20 blocks | 17 | 330 | 330 | Its movements |
| 100 rounds | 4.3 | 9.2 | 13 | |
| 100 blocks | 1.8 | 3.2 | 6.3 | |
| Metrics | 2.3 | 2.4 | 5.8 | |
| Retry of a settled transfer | 0.8 | 1.1 | 2.8 | |
| A new transfer, until final | 99 | 100 | 138 | The round interval |

A command adds about 20 ms to its request. These take longer:

| Command | Small, median | Large, median |
| --- | --- | --- |
| `node run`, until it shows its head | 452 | 845 |
| `verify`, all history | 77 | 367 |
| `transfer feed`, one firm's history: 84 MB | 17 | 4,685 |
| `transfer send --file`, 10,000 rows | 528 | 949 |

### A large payment file

```sh
go test ./e2e -run '^$' -bench PaymentFile -benchtime 1x -v
```

One firm pays 1,000,000 rows with encrypted references, while three others send 4,000 transfers/s. Four validators with 2 s rounds and all clients share the host.
The targets are 12 s until the results are written, and a p99 of 3 s for the other firms.

| File | Time | Other firms' p99 | Missed target |
| --- | --- | --- | --- |
| UUIDs | 8.7 s | 3.6 s | p99 |
| Keys and `--batch` | 11.8 s | 3.0 s | |
| No `id`, and `--batch` | 12.2 s | 3.1 s | Both |

The command takes 18 to 19 s of CPU time and 1.6 GiB of memory. One validator lets about 200,000 rows wait at a time, so the command uses up to four of `--node`; with one, it takes more rounds.

### Launch and administration

```sh
go run ./internal/testtools/interfacebench -dir few consortium
go run ./internal/testtools/interfacebench -dir many -firms 60 -validators 2000 consortium
go run ./internal/testtools/interfacebench -dir new -validators 60 devnet
```

The firms launch a network with 250 ms rounds. Of the 2,000 validators, 8 run, with 89% of the stake, so a position takes several rounds. A command that every firm runs has the median of three firms.

| Operation | 4 firms, 4 validators | 60 firms, 2,000 validators |
| --- | --- | --- |
| `genesis review`, `finalize` and `status` | 24 to 39 | 841 to 1,678 |
| The same of `governance beacon` | 17 to 30 | 367 to 936 |
| `node run`, until the first block | 348 | 2,042 |
| A command that waits for a position | 199 to 499 | 750 to 2,496 |
| Any other command | 11 to 27 | 29 to 336 |
| Genesis, registry, snapshot, diagnosis and metrics routes | 0.4 to 2.5 | 1.2 to 20 |

`devnet up` is ready after 1.2 s with 4 validators, and 2.3 s with 60. `devnet demo` takes 11 to 12 s.

## Checkpoint sync

Two validators share a loaded 32-vCPU AMD EPYC virtual machine. One has a [generated history](../../docs/storage.md#years-of-history), takes
4,000 transfers/s, and sends at most 1 Gbit/s. The other starts empty. Neither has an archive. Ranges cover two or three runs.

```sh
go test ./e2e -run '^$' -bench CheckpointSync -benchtime 1x
go test ./e2e -run '^$' -bench 'CheckpointSync|IndexRebuild' -benchtime 1x -timeout 1h -history-transfers 30000000 -history-accounts 10000000 -history-epochs 9000
go test ./internal/validator/ledger/statesync -run '^$' -bench Upkeep -benchtime 1x
```

| Measure | 3 million transfers | 30 million | Target | Met |
| --- | --- | --- | --- | --- |
| From an empty disk to voting | 6.0 s | 11.3 to 14.0 s | 60 s | Yes |
| Downloaded | 61 MB | 608 to 648 MB | 24 bytes a transfer | Yes |
| The serving validator's p99; 2.06 to 2.09 s without a sync | 2.06 to 2.09 s | 2.08 s | 5% more | Yes |
| Start-up without `index/`, one run | | 29 s | 60 s | Yes |

Default epochs add 65 to 128 blocks of catch-up, up to 512 MB, which these runs lack. The download and import run at 78 to 90 MB/s. By
extrapolation, a year at 4,000 transfers/s is 2.3 TB, and takes 7 to 8 hours.

With 10 million accounts, checkpoints cost each transfer 1.7 µs of CPU time at 4,000/s, and 1.1 µs at 250,000/s. Writing one state takes 2 s and 22 s.

## Verification

These are from an AMD EPYC virtual machine with 32 vCPUs at 2.6 GHz. The first four rows are for one core and 2,000 validators of equal stake, the worst case.

```sh
go test ./verify -run '^$' -bench 'Chain2000|YearReceipt' -cpu 1
go test ./e2e -run '^$' -bench Audit -benchtime 2x -audit-blocks 250
```

| Task | Time | Size |
| --- | --- | --- |
| Reading the genesis file | 0.6 to 0.7 s | |
| Verifying blocks, in six runs | 103 to 141 a second | 8,341 bytes for each certificate |
| Verifying a receipt of epoch 9,000 | 75 ms | 20 kB, plus 1.6 kB for a history proof |
| Each change of a validator before that receipt | 8 ms more | 2.3 kB more |
| Auditing 2 million singly signed transfers, on all cores | 220,000 a second | 198 MiB of memory |

At 103 blocks a second, one core verifies a day of 2 s rounds in 7 minutes, and a day of 250 ms rounds in 56.

## Years of history

One validator runs on a generated history with random IDs, uniformly used accounts, epochs of 4 rounds and a directory as its archive. The page
cache is emptied at the start, and whenever it and the process exceed 2 GiB. The machines are 32-vCPU AMD EPYC virtual machines.

```sh
flags='-run ^$ -benchtime 1x -timeout 1h -history-directory /var/tmp/history'  # an empty directory
size='-history-transfers 30000000 -history-accounts 10000000 -history-epochs 9000'
go test ./e2e $flags $size -bench 'ArchiveUpload|ArchivedReads|LimitedMemory'

# A history of IDs only, in another empty directory:
size='-history-transfers 1000 -history-epochs 2'
go test ./e2e $flags $size -bench HistoryGeneration
go test ./internal/validator/ledger $flags -bench StoredIDs -stored-ids 1000000000
go test ./e2e $flags $size -bench LimitedMemory
```

| Measure | 30 million transfers, 10 million accounts | 1 billion IDs | Target | Met |
| --- | --- | --- | --- | --- |
| p99 at 4,000/s; 2.46 s on an empty ledger | 2.45 to 2.47 s | 2.47 to 2.48 s | Within 5% | Yes |
| Peak memory; 128 to 194 MiB on an empty ledger | 161 to 226 MiB | 126 to 217 MiB | Flat | Within 32 MiB |
| Local bytes for each archived transfer, without balances | 24.0 | 23.8 | 24 | Yes |
| From start to voting | 2.1 to 3.6 s | 2.0 to 4.5 s | 10 s | Yes |
| The same without `index/` | 8.6 s, with 971 MiB | Not measured | 60 s | Up to about 200 million transfers |
| Slowest of 100 archived lookups, receipts and statements | 4, 6 and 18 ms | | 1 s | Yes |
| Upload of the whole history | 209 s | | | |

A remote archive adds 4 round trips to a lookup, and 6 to a receipt. With SeaweedFS on loopback and 3 million transfers, the slowest lookup, receipt and statement took 8, 13 and 50 ms.

By extrapolation, at a constant 4,000 transfers/s:

| | After 1 year | After 5 years |
| --- | --- | --- |
| Merges of the ID index, on average | 2.4 MB/s | 5.5 MB/s |
| The largest merge | 75 minutes each week | 6 hours every 16 days |
| An index rebuild, which reads every ID. The validator does not vote meanwhile | 1 to 2 days | 1 to 3 weeks |

## The ledger's stages

These are the ranges of three runs' medians on a shared machine of that type, with 500-byte transfers and without signature checks.

```sh
GOMAXPROCS=2 go test ./internal/validator/ledger -run '^$' -bench Round -benchtime 60x
GOMAXPROCS=8 go test ./internal/validator/ledger -run '^$' -bench Round -benchtime 5x -accounts 1000000 -block-transfers 200000
```

| Stage | A block of 8,000 transfers | Of 200,000 |
| --- | --- | --- |
| Arrival of the batches | 19 to 27 ms | 319 to 348 ms |
| Execution | 4.3 to 6.0 ms | 45 to 53 ms |
| Prepare vote | 1.2 to 2.1 ms | 1.6 to 1.9 ms |
| From certified to visible | 2.1 to 3.3 ms | 10 to 14 ms |
| CPU time for each transfer | 4.2 to 4.8 µs | 4.3 to 4.8 µs |
| Live heap after a commit | 55 to 74 MiB | 595 to 624 MiB |
