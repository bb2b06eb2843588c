# State beyond the page cache

## Problem

With 100 million accounts and a page cache that was emptied every 5 s, a validator managed 4,300 transfers/s. A worker made its reads one by one, and there is one worker for each core.
The resident filters covered 80 million balances, and each other run cost a read of its filter before that of its page.

## Method

docs/performance.md has the command. 200 million accounts, one validator and its client on 5 shared vCPUs, one run for each figure. The disk did 10,400, 77,000 and 116,000 direct reads/s at depths of 1, 32 and 128.
At 3 reads for a transfer, the limit is 25,700/s at depth 32, and 38,700/s at 128.

To save disk space, the old log segments were deleted, and before the last load and the join also the old entry rows. No lookup or sync reads them.

The first two runs collapsed to 300/s for another reason. The data plane's rate follows the *received* shards, and a validator that is a quorum alone receives none, so one sign of congestion left it at 262 kB/s.
Both builds below therefore had `minCapacity` and `minSurgeLoad` raised to 60 MB/s.

| Cache emptied every 5 s | Offered | Settled | p99 | Read from the disk for each transfer | Read calls, with sockets |
| --- | --- | --- | --- | --- | --- |
| Before, for 10 s, beside a compilation | 20,000/s | 8,800/s | 15.3 s | 28.7 kB | 12.7 |
| After | 20,000/s | All | 0.70 s | 15.3 kB in 2.4 requests | 6.3 |
| After | 30,000/s | All | 1.7 s | 14.1 kB in 2.4 requests | 9.0 |

The older IDs were in one run; a second would add a read. The last row is 78% of the limit at depth 128. Both builds ran on files that the new merge rule had written, which favors the old one.

## Changes

The large runs have all changes together. Their own gains are counts on a simulated disk, from the tests that are named.

| Change | Own gain |
| --- | --- |
| `store.RunReads`: once reads are slow, `POSIX_FADV_WILLNEED` precedes each by up to 128 | 1,180 cold reads take 12 latencies instead of 1,180 (`TestSlowReadsOverlap`). It replaces the ID index's 32 goroutines |
| A filter that is not resident is not read | One read for such a run instead of two if it has the key, and one either way if not |
| All runs merge into one when the later runs' filters reach 96 MiB | Only the oldest run lacks a filter, so 100 cold lookups take at most 110 requests at any size (`TestMapBeyondItsFilterMemory...`). It rewrites 3.5 GB every 26 minutes at 20,000/s |
| A prediction uses the nearest known bucket | Under 1.35 reads for a lookup after 1,000 searches in 1,560 buckets. Before, each of 1.5 million buckets needed its own search after a restart |
| An import finishes its merge of balances, with a tournament tree | One pass over 87 runs instead of three. By reading, closing the ledger abandoned that merge, and catch-up then searched every run |

- **More filter memory** was the obvious option. Size tiers hold up to three copies of an account, so 200 million need about 1 GiB, and the oldest run's filter rejects almost nothing.
- **A goroutine for each read** needs a thread for each, and io_uring needs a library and is often forbidden in containers. Neither was built.
- **One slow read as the trigger** failed: interrupts made cached reads slow, and the hints then took about 12% of a generator's CPU time. Two slow reads, and one in 64, are now required.

## Checkpoints

They needed no change. A checkpoint ends every 64 blocks whatever the epoch, and costs a chunk boundary. A state is due by work, after 8 bytes of changes for each balance, and its delay is in time from version 5.
The state of 173 million balances had 830 MB, and followed the one before by 16.5 million transfers, which is 14 minutes at 20,000/s. Its writing was not timed, and none fell into a measured load.

## Joining: 99 s against 60

| Phase | Seconds | Bound by |
| --- | --- | --- |
| Until the download starts | 11 | Not explained. On a small history with all its blocks it took 0.5 s |
| 86 million keys, 1.5 GB | 20 | The link allows 12 |
| 173 million balances, 0.8 GB | 25 | One run is hashed, sorted and synced at a time |
| The later changes, 1.1 GB | 12 | The link allows 9 |
| The rest of the merge of balances | 17 | One thread |
| 400 blocks of catch-up, and the restart rule | 14 | |

The link alone needs 28 s. What stands in the way is that the phases run in sequence, and that balances are sorted twice: the state is in account order, and the index in the order of a secret hash.
Importing balances beside the keys, and partitioning them by hash instead of merging, would save up to 40 s. Neither is built, and the old build's join was not run at this size.

After that run, each of the two slow phases got a second goroutine. In one pair of `BenchmarkBalanceImport`, writing fell from 140 to 83 ns for each balance, and merging from 144 to 76.
That would be about 22 s of the 99, but the join was not repeated then. [ledger-cpu.md](ledger-cpu.md) has later runs.

## A long run: not shown to be flat

`national-12.json` with three validators of two firms, transfers of 200 to 300 bytes, epochs of 1,800 rounds and `archive_local_blocks` 480, at 20,000/s. The validators and the lab shared 5 vCPUs with compilations and tests.
It was stopped after 13 minutes and 13.4 million transfers, before the lab's audit, so it has no p99 and no verdict.

| Minute | 1 | 3 | 5 | 7 | 9 | 12 |
| --- | --- | --- | --- | --- | --- | --- |
| Transactions without an outcome, in thousands | 11 | 13 | 14 | 614 | 457 | 351 |
| Resident MiB of the largest validator | 480 | 568 | 598 | 838 | 798 | 716 |
| One validator's `blocks/` and `changes/`, in MiB | 481 | 881 | 951 | 1,056 | 944 | 841 |
| Its `ids/` and `index/` | 213 | 482 | 633 | 722 | 916 | 840 |

It kept up for 5 minutes. Then the cores were full, and about 15,000/s settled, with blocks on time. At the end the lab took 2.2 cores and 7 GiB, and the three validators 2.3 cores, on a host with a load average of 80.
A validator's CPU time for each transfer had doubled, and the run cannot tell the host's load and the clients' retries from real growth. Both firms' allowances were still over 99.9% full.
The run needs repeating on cores of its own, with the lab on others.

One run of 3 minutes without other work on those cores certified all 3.6 million transfers with no violation: p99 1.14 s, 0.72 cores for the mean validator, and at most 646 MiB.
