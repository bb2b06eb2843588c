# Layout of the store

## Problem

A block of 8,000 transfers is executed twice on a round's critical path, and made durable before each vote.
The budget is about 5 ms for an execution, 10 µs of CPU time for each transfer, and 2.0 bytes written for each
payload byte, including the indexes for feeds and statements.

## Decisions

Only the ID index was built both ways ([id-index.md](id-index.md)). The alternatives below were rejected by
reasoning, and have no measurements.

**A batch is written once, on arrival.** A block record holds addresses. Copying batches from a pending area
into a block file would alone write 2.0 bytes for each byte. The price is holes where batches were never
certified. Only whole pages can be released, so batches under 16 KiB stay in memory until they are needed.

**Prefetch is valid as of a height.** On arrival a batch gets its duplicate flags and balances at the head.
Execution adds only the blocks since then, from two generations of memtables, so it reads no file and needs no
cache invalidation. A prefetch older than both generations is repeated.

**A torn vote record is told from a damaged one by sectors.** With two alternating files and one checksum each,
an invalid file may be a torn write or a damaged newest record. Falling back to the other file could then repeat
a vote. Reporting the empty state could halt the ledger after a power loss of the whole cluster. Writing both
files in turn solves it with two fsyncs for each vote. A checksum and a tag in every sector solve it with one,
if sectors are written atomically.

**A commit register marks what was synced.** Without it, a damaged last block looks like a torn one. It is the
fifth fsync of a round, and comes after the block is visible.

**Damage that the replay needs lowers the head.** Catch-up then repairs it with no second protocol. Later blocks
stay in the log and are still served, since validators that all truncated could lose a block between them.

**Feeds index chunks, and statements index movements.** A posting for each firm and movement would double the
postings. One for each firm and block would make a small firm read 512 KB of rows for each of its transfers.
One for each firm and 512 rows costs at most 0.12 postings a transfer with 60 firms. Each entry row holds both
resulting balances, so an opening balance is one search and one row.

**Operations have a work limit for each firm and block.** One proof of possession costs about 1.5 ms, and a
32 MB block has room for over 100,000 of them.

## Measurements

`BenchmarkRound`, 120 rounds of 8,000 transfers, `GOMAXPROCS=2`, on a 32-vCPU machine with a load average of 34
to 110. The first version and the tuned one alternated three times.

| | First version | Tuned |
| --- | --- | --- |
| Execution p50, ms | 5.2, 5.4, 5.9 | 5.2, 5.4, 5.8 |
| Whole commit p50, ms | 6.1, 6.9, 6.6 | 7.0, 7.0, 6.9 |
| Commit to visible p50, ms | the whole commit, less one fsync | 1.6, 1.7, 1.8 |
| CPU time for each transfer, µs | 5.9, 6.3, 6.8 | 5.8, 6.2, 6.4 |
| Bytes written for each payload byte | 1.29, 1.27, 1.29 | 1.27, 1.27, 1.29 |

The tuned version has two changes.

- The profile put about 5 ms of each commit in memtable insertions, which miss the CPU cache. Waiters now wake
  before those, and only reads of the index wait for them. This is the gain in "visible".
- Sorting a checkpoint's records was 0.6 µs for each transfer in the profile. A counting sort on the high bits
  gained 0.1 to 0.4 µs, which is within the noise of these runs.

One run each:

| Load | Execution p50 | CPU time for each transfer | Written for each payload byte | Live heap |
| --- | --- | --- | --- | --- |
| 300 rounds of 8,000, first version, with the profiler on | 5.4 ms | 8.0 µs | 1.37 | 31 MiB |
| 90 rounds of 32,000 over 10 million accounts | 27 ms | 7.4 µs | 1.40 | 49 MiB |
| 300 rounds of 400 over 10,000 accounts | 0.33 ms | 16 µs | 1.50 | 10 MiB |
