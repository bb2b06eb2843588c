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
