# Where the time goes with the new data plane, sites and short rounds

## The questions that need 250 hosts

1. **Does the ledger resume at 2,000 validators?** The joint simulator reproduces the slow drain of 78705e4, but not its first block after 14.8 s, so it cannot show that this is fixed. 32 cores carry 96 validators at this load.
2. **What is left of a transfer's wait at 250 ms rounds, and at 20,000 transfers/s?** Sites and pipelined rounds have run on at most 96 real validators. The fan-out of votes and shards grows with the count.

The smallest cluster that answers them is that of the first table: 250 hosts of 8 cores, and a collector.

One run each of commit 17136c5, on 2027-01-10, with `dovetail-lab queue`. **These hosts were much slower than those of [the first table](time-table-78705e4.md):** steal time was 16% on the median host
and 41% at the 90th percentile, against a median of 5%. 78705e4 did not run on them, so a difference from that table mixes the code with the machines. No run showed a fork, a changed position or a wrong balance;
the replay of `halt-2000` ended at block 62 of 80.

## `halt-2000`: 2 s rounds, jitter, no sites, the basic client

| | First table | This run | Limit, as counted there |
| --- | --- | --- | --- |
| Before the fault: a typical transfer | 3.3 s | 3.75 s | 2.6 s |
| Before the fault: p99 | 4.83 s | **59 s** | 3.65 s |
| First block after the heal | 14.8 s | **1.7 s** | 1.7 s |
| Longest later gap | 6.4 s | 7.7 s | 2 s |
| Drain | Over 55 s | 89 s; the median wait was normal about 45 s after the heal | 14 s |
| Unresolved transfers | 6,664 | 2,543 | 0 |
| Validators still behind at the end | 37 | 81 | 0 |
| CPU time for a transfer; bytes received for each payload byte | 62 µs; 1.9 | 74 µs; 1.75 | 15 µs; 1.25 |

| Before the fault, in ms from the block's timestamp | Half of the validators | 90% | 99% | The last |
| --- | --- | --- | --- | --- |
| Prepare vote sent | 756 | 1,430 | 2,346 | 6,424 |
| Commit vote sent | 1,110 | 1,720 | 2,619 | 7,179 |
| Certified | 1,464 | 2,095 | 5,417 | 168,845 |
| Applied | 1,528 | 2,461 | 152,185 | 189,269 |

| A validator's time, in % | Before the fault: median | 90th percentile | In the drain: median | 90th percentile |
| --- | --- | --- | --- | --- |
| Computing in user space | 20.5 | 23.9 | 18.7 | 21.8 |
| In the kernel | 9.1 | 11.1 | 8.4 | 10.3 |
| Saving votes and committing | 2.6 | 7.8 | 2.7 | 6.4 |
| Waiting for a proposal's batches | 4.7 | 19.4 | **40.4** | 71.5 |
| Runnable without a core | 47.8 | 153.5 | 65.7 | 149.3 |

- **The first question has its answer: the first block is at the limit.** The drain is not. Blocks carried about 6,700 transfers/s at its height, and voters still waited for listed batches for 40% of the time.
- **The last ones are on slower machines.** The slowest tenth had 42% steal time, and the eight slowest validators shared the host with 66%. The basic client can use only its own host's validators,
  so the firms with gateways there make the p99. Those gateways answered `pending` for minutes, and never gained on the ledger.
- Whether removing the data plane's mode for a shortage of CPU time made that worse is not known. The next run needs 78705e4 on the same hosts, and the `library` client.

## `instant-wan-2000`: 250 ms rounds, four sites for each firm, the Go client, 240 hosts

No violation, and every transfer resolved. The mean interval was 296 ms, no round needed a second period, and 17 of 202 needed a second committee step. Steal time was 14%, and 37% at the 90th percentile.

| A transfer's wait, in ms | In all | Until the proposal | To the first certificate | To the answer | Limit |
| --- | --- | --- | --- | --- | --- |
| Typical | 1,164 | 486 | 586 | 90 | 605, in the model of these rules with a machine for each validator |
| Mean of the slowest 1%; the **p99 is 2,109** | 2,474 | 1,090 | 710 | 670 | A p99 of 760 in that model, and 620 for the best protocol |

| In ms from the block's timestamp | Half of the validators | 90% | 99% | The last |
| --- | --- | --- | --- | --- |
| Prepare vote sent | 327 | 468 | 710 | 2,135 |
| Commit vote sent | 479 | 607 | 826 | 2,051 |
| Certified | 627 | 779 | 1,497 | 7,190 |
| Applied | 657 | 998 | 11,454 | 31,887 |

| A validator's time, in % | Median | 90th percentile | Median of the slowest tenth |
| --- | --- | --- | --- |
| Computing in user space | 30.8 | 35.9 | 33.1 |
| In the kernel | 8.9 | 11.2 | 11.1 |
| Saving votes and committing, nearly all in syncs | 12.8 | 35.7 | 31.4 |
| Waiting for a proposal's batches | 0.4 | 16.9 | 7.9 |
| Runnable without a core | **50.9** | 232.2 | 251.6 |

- **Here the validators wait for a core,** so each must be given less to do. A transfer costs 99 µs, against 74 µs at 2 s rounds. The median certificate takes 627 ms, where the model has 309.
- **The last ones are again on slower machines,** with 37% steal time and nearly three times the time in syncs. They make the 670 ms from the certificate to the answer.
- **3.07 bytes enter a site for each payload byte.** Consensus is 10% of all received bytes, but goes to each of a site's eight members, so by arithmetic it is about 1.4 of those 3.07. Committee votes are 63% of it, and proposals 12%.

## `national-2000` did not run

Each lab refused it: nine validators need 7.9 GiB of disk, and the data directory's volume had 7.7 GiB. The queue's dry run checks no host's disk, and the refusal showed only in the collector's log,
so the hosts idled for that run's time. Give it a larger volume, and read that log after each start.

## One host with 32 cores

Three runs each. The two scenarios of a row alternated with each other, and not with 78705e4.

| Commits | Results |
| --- | --- |
| 790c239, 56942d4 | `thousand-one-host`, cut to 60 s: p99 14.9, 6.7 and 9.5 s, with the host 88, 82 and 83% busy. `shared-uplinks-96`: drain 21.0 and 19.5 s, and 58.8 s with `queue_ms` 5 |
| fc105e4, eb4f75d | `overload-links-8`: 16,982, 17,111 and 17,258 outcomes/s, about 4% below the runs before the new rate control; p99 38, 39 and 39 s against 32 to 34. `national-12`: p99 757, 753 and 760 ms in the first 20,000/s phase |

## What to try next, in this order

1. CPU time, for a round and for a transfer. It bounds both runs, and 20,000/s needs it most.
2. A validator that is short of CPU time must refuse its clients early, and gain on the ledger.
3. In a drain, list only what the voters hold: the wait for batches shows that the samples still overestimate that.
4. Pass committee votes and proposals on inside a site.
