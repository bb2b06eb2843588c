# A typed state table for execution

## The problem

Execution could store only balances, IDs and the registry. Returned totals, agents' totals and allowances therefore posed as accounts of an
impossible firm, which had caused one bug ([wrong-index-value.md](../bugs/wrong-index-value.md)). Payments that wait need more than that trick gives: values above 8 bytes, deletion,
and iteration in deadline or queue order, for a million rows with bounded memory. The balance runs are ordered by a hash, and never delete.

## The design

- **One ordered map.** A key is a kind, two firms and two 64-bit words. That fits a payer's transfer ID under its payee, a firm's (deadline, position), and an account's (priority, position).
- **It follows the path of the balances:** a block's `Changes` in the overlay, a run at each restart point, rows in each change record, and pages at the end of a state's table.
  So the peer protocol, the `State` structure and its streams did not change.
- **A run is an immutable B+ tree,** read through a cache of 1,024 pages. A page index in memory would grow with the returned totals, which are never deleted.
- **Runs merge by size, not by level.** With levels, a queue's tombstones stay until the top level fills. `TestQueueKeepsFewRunsAndLittleSpaceAndIsReadDuringMerges` bounds the space at three times the live rows.
- **A listing reads the tombstones that it passes.** So a user that deletes from the front of a range keeps its lower bound in a row, and passes each tombstone once.
- **Execution has one path for all versions.** Before version 5, only the encodings differ: `counter_accounts.go` maps a counter to its old account, and keeps the order. A record names its own format,
  because its reader does not know the block's version. A state's table takes the format of its header, so the first state of version 5 moves the counters.
- **An import clears the table first.** Overwriting sufficed for balances. A row that a skipped block deleted would survive it.
- **The scrub is exact.** The old one accepted any counter that was not too low. A row can now differ from the certified state for any reason, so the scrub
  replays the change log over the differences. Between scrubs, only counters are compared with each checkpoint.

## Options that were not built

| Option | Why not |
| --- | --- |
| Pebble | The index has no write-ahead log: it must be exactly at its restart point after a crash. That takes a Pebble checkpoint for each restart point, and an adapter for the file system that the crash tests use |
| The whole table in memory | The returned totals grow with the history |
| Reading an absent counter from the balances, without a migration | Every first return would search both, forever |
| Migration by an index rebuild | It takes days on a ledger of a year. The account hash is a bijection, so one pass over the balance runs finds the counters instead |
| Bloom filters | A plain transfer reads no row, and the allowances' pages stay in the cache |

## Measurements

All on three cores of a shared 32-vCPU AMD EPYC virtual machine.

| Benchmark | Result |
| --- | --- |
| `BenchmarkRound`, 100 blocks, `GOMAXPROCS=2`, four alternating runs: CPU time for a transfer | 6.5 to 7.2 µs before, and 5.5 to 7.1 µs after |
| The same: execution of a block | 8.8 to 10.4 ms before, and 8.8 to 9.7 ms after |
| Five more alternating runs of 80 blocks, while the host's load average rose to 100 | 5.6 to 7.2 µs before, and 6.1 to 7.0 µs after |
| Six runs of both at the same time, on one core each | 4.9 to 6.1 µs before, and 4.5 to 5.9 µs after |
| The noise exceeds the change, so: the share of the state table and the counters in those six profiles | 0.4% |
| `BenchmarkMillionRows`, with values of 96 bytes, in three runs: writing them | 0.19 s |
| A lookup, with its leaf in the cache; without | 0.6 µs; 6.5 µs |
| A listing of 1,000 rows | 0.2 ms |
| `BenchmarkMigrateCounters`: 10 million balances in the page cache | 0.7 s |

## What failed

A merge that `Close` cancelled left an empty file until the next start, on which a test of truncated files panicked. A failed run is now removed at once.
