# The ledger's cost at 200,000 transfers a block

## Problem

At 100,000 transfers/s a block has 200,000 transfers. It is executed twice on a round's critical path, and committed once. That took
0.85 s, and 1.4 s once batches had waited for three blocks. The profile showed mostly cache misses: in Go's maps, in Bloom filters and
in `pread` for balances. Hashing, the first guess, was a small part.

## Method

```sh
GOMAXPROCS=8 go test ./internal/validator/ledger -run '^$' -bench Round -benchtime 8x -block-transfers 200000 -accounts 1000000 -reads=false
```

Transfers have 500 bytes, and each batch arrives one block before its execution. Each row adds one change to the row above. The builds
ran alternately, three times, on a 32-vCPU virtual machine that other work kept at a load of 35 to 70. A cell is the median of the three
runs, which differ by up to 30%, so a difference under about 15% proves nothing. Every run of this table ended with the same state hash.

| Change | Arrival, ms | Execution, ms | Commit, ms | CPU for each transfer, µs |
| --- | --- | --- | --- | --- |
| Before | 749 | 362 | 125 | 7.7 |
| 1. The entry tree, and outdated prefetches, on all cores | 725 | 328 | 127 | 7.7 |
| 2. Open-addressing tables that reuse the index's keyed hashes | 644 | 224 | 71 | 6.3 |
| 3. A direct-mapped cache of recently changed balances | 528 | 222 | 72 | 5.8 |
| 4. One pass of independent loads before a batch's lookups | 462 | 140 | 77 | 5.0 |
| 5. Index rows and memtable on several cores | 471 | 143 | 54 | 5.7 |
| 6. Memtable and ancestor lookups on all cores, before the serial loop | 469 | 103 | 45 | 5.8 |
| 7. Change 4 for the commit's inserts; feed postings in an array | 497 | 114 | 38 | 5.6 |

Two executions and a commit fell from 849 to 266 ms. With `-backlog-blocks 3`, one run each, an execution fell from 634 to 112 ms:
every block ends a checkpoint interval at this size, so each prefetch is outdated, and was repeated on one core.

8. Resident ID filters grew from 8 to 64 MiB, which is 40 million IDs instead of 5. At 20 million stored IDs, one run each, the lookup of a new
ID fell from 3.1 to 1.2 µs, and the process grew from 43 to 82 MiB. At 100,000/s the new limit lasts under 7 minutes. After that,
each large run costs a system call again, which only a change of the ID index can remove.

## What did not pay, and what is left

- Change 2 alone gained less than expected: a lookup is one cache miss, but a dependent one. Change 4 lets the processor overlap them.
  Go has no prefetch instruction, so it sums loads in a function that is not inlined.
- Change 5 costs CPU time. Its parallel row writes alone, three alternating runs, cut the commit from 37 to 28 ms and the time to
  visibility from 20 to 9 ms, for 0.1 to 0.6 µs a transfer. They stay, because the commit is serial.
- Mapping the filters into memory was not built. It removes the system call, but the resident size would grow with history, and a
  page fault would block a thread that Go's scheduler counts as running.
- The estimated limits are missed. Execution takes 0.55 µs a transfer against 0.5, but with part of it on 8 cores. SHA-256 takes about 0.8 µs on arrival: the
  content hash, salt and leaf are 11 blocks that the protocol fixes, and the keyed ID hash is one more. The log's write and write-back take
  0.7 µs, which would need direct I/O. The remaining profile of the serial loop has no line above a third of it.
