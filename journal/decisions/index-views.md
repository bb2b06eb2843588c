# Reading the index without a lock

## Problem

A commit merged its block into the memtable under the ledger's write lock. Execution and each batch's lookups held the read lock across disk reads. So a commit waited for them, and
every reader waited for the commit: 54% of all lock delay at a high load. With two disk reads for each random ID, that would have reached the rounds.

## Options

- **Merge in small steps under the lock.** Each step still queues behind an execution, and Go's `RWMutex` then blocks all new readers. Rejected on paper.
- **A lock-free memtable with one writer.** Readers would see half a block, so each needs a second check. Rejected on paper.
- **Immutable views.** Built. A commit adds its execution's own hash tables as a layer, and copies nothing. A lookup probes each unflushed layer, 8 on average at the peak load.

The runs below a view can advance while it is read. For a batch's lookups on arrival that is harmless, because later layers override them. Execution and
account reads check afterwards that no later flush has started, and otherwise repeat.

## Results

`BenchmarkRound` has one goroutine, so it shows what views cost, and not the waits that they remove; lock delay was not profiled again. Three alternating runs of
0a6a4be and its parent, at a load average of 70. That commit also has the new ID index and the hash of each block's rows.

| | Memtable | Views |
| --- | --- | --- |
| 8,000 transfers a block, 2 cores: work on arrival | 14 to 16 ms | 20 to 21 ms |
| Certified to visible | 1.2 to 2.0 ms | 2.1 to 2.5 ms |
| The whole commit | 3.1 to 5.0 ms | 2.5 to 3.7 ms |
| Live heap | 40 to 42 MiB | 53 to 55 MiB |
| 200,000 transfers a block, 8 cores: work on arrival | 365 to 366 ms | 396 to 399 ms |
| Certified to visible | 8 to 14 ms | 16 to 23 ms |
| The whole commit | 75 to 120 ms | 65 to 84 ms |

The old head was visible earlier, but every read then waited for the memtable. The probes of several layers are the likely cost on arrival.

The whole commit fell less than expected. At that size each block starts a restart point, which waited for the block's change record. Reading the log's end in
the background took the commit from 53 to 70 ms to 11 to 14 ms, in three alternating runs at a load average of 16. The heap right after a commit rose from 418 MiB to
about 610, probably because that record is then still being written.
