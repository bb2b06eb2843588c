# 20,000 transfers/s for 20 minutes

Issue 42 asks whether latency, memory and local disk use stay flat, apart from the index, beyond a firm's burst of 10 million transfers.
Latency and the log were flat. **Resident memory, CPU time and `changes/` were not.**

## Method

One run of `dovetail-lab` at c36b82bf. The validators and the lab shared 8 Intel Xeon vCPUs, on a host with other work and a load average of 10 to 89.
The scenario is `national-12.json` (250 ms rounds, epochs of 120 rounds, the Go client, 50 million accounts, delays of 5 to 80 ms), with these changes:

| Field | Value | Reason |
| --- | --- | --- |
| `count`, `firm_count` | 4, 2 | Each firm has its own directory archive, and two fit the disk |
| `archive_local_blocks` | 16, the minimum; the default is 25 hours | Disk space |
| `transfer_bytes` | 150 to 250, instead of 400 to 600 | Disk space |
| `firm_zipf` | 5 | Firm 0 has 97% of the load: by calculation, 23 million transfers |
| `phases`, `warmup_s` | Ten of 120 s at 20,000/s; 5 | The lab reports each phase's p99 |

The allowances, block limits and memory settings are the defaults. Every 30 s, a script read each validator's `VmRSS` and CPU time from `/proc`, and ran `du`.
Its clock started about 13 s before the first phase. `--sample-metrics` recorded the allowance, archive and heap metrics each second.

## Results

All 23,999,301 transfers were certified, with no violation: p50 595 ms, p99 910 ms, maximum 1,296 ms. The longest interval between blocks was 444 ms.

Sizes are in MiB. Each local directory shows the largest of 16 samples, four for each validator. The archive is one firm's, at the last sample.

| Minutes | p99, ms | Resident: median; maximum | Mean cores | Log, `blocks/` | `changes/` | `ids/` | `index/` | Archive |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 2 | 887 | 405; 583 | 0.45 | 147 | 128 | 38 | 216 | 539 |
| 2 to 4 | 917 | 457; 554 | 0.57 | 131 | 249 | 78 | 240 | 1,182 |
| 4 to 6 | 889 | 527; 664 | 0.57 | 148 | 348 | 119 | 403 | 2,043 |
| 6 to 8 | 869 | 488; 599 | 0.53 | 132 | 408 | 159 | 379 | 2,687 |
| 8 to 10 | 870 | 566; 691 | 0.59 | 147 | 536 | 200 | 502 | 3,458 |
| 10 to 12 | 904 | 537; 640 | 0.57 | 132 | 595 | 240 | 808 | 4,193 |
| 12 to 14 | 887 | 615; 740 | 0.62 | 147 | 661 | 280 | 791 | 4,964 |
| 14 to 16 | 925 | 586; 678 | 0.61 | 131 | 768 | 321 | 772 | 5,698 |
| 16 to 18 | 969 | 682; 861 | 0.73 | 146 | 819 | 361 | 782 | 6,560 |
| 18 to 20 | 922 | 656; 727 | 0.68 | 133 | 853 | 402 | 863 | 7,203 |

- **Allowance.** Firm 0's never fell below 9,992,580 of 10,000,000, because its 19,400/s are under the refill of 20,000/s.
- **Archive.** Its backlog never exceeded one segment of 64 blocks, and no request failed.
- **`changes/` grows with the used accounts,** and most transfers here use a new one. It held two states of 145 and 157 MiB at the end, and 372 MiB of change log, whose length between states is proportional to the count of balances.
  In a control run of 200 s with 100,000 accounts, its mean size stayed at 57 to 78 MiB from 60 s on, while this run's went from 77 to 161 MiB by 210 s.
- **Memory rose by about 200 MiB** after the first two minutes, and had not levelled off. The lab's own measure of the peak is 909 MiB. Goroutine counts were nearly constant.
  The probable cause is the index's Bloom filters and its tables for each run, which have [limits](../../docs/storage.md#years-of-history) that this run does not reach.
  By calculation, the filters of 24 million IDs and about 20 million accounts take about 65 MiB, and the garbage collector's headroom doubles that. No heap profile confirms it.
- **CPU time rose** from 0.57 cores in minutes 2 to 6 to about 0.7 in the last four. It was not profiled, so the larger merges and states cannot be told from the host's other work.

The run took at most 24.4 GB of disk, apart from the lab's history. The lab's largest sample was 7.8 GiB, during its check.

## Not shown

The level at which memory stops growing, which needs a longer run; the default retention; transfers of 500 bytes; an S3 archive.
