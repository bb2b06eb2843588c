# The ID index

## Problem

Every transfer needs one lookup of a client-chosen 128-bit ID against all history, and one insertion. Almost
every lookup misses. At 4,000 transfers/s the ledger and store together have 0.04 core, or 10 µs for each
transfer, and memory must not grow with history. A Go map was excluded by that last rule.

## Options

Both were built, and run under one harness (`measureIDIndex`): insert in checkpoints of 131,072 random IDs,
then look up batches of 160.

- **Pebble** v2.1.7, commit `daebe96` (removed in `f7f5d39`). Exact 18-byte keys, no write-ahead log, no
  compression, 12-bit Bloom filters, sorted insertion, and sorted lookups through one iterator with
  `SeekPrefixGE` and `UseL6Filters`.
- **Sorted runs** (`internal/store/sortedruns`). The key is a keyed 64-bit hash, and a match is checked against
  the entry's row. Uniform keys allow interpolation search, so a run has no page index. Runs merge four at a
  time. Filters are blocked by cache line, and at most 24 MiB of them are resident.

Times are CPU time of the process, including merges, with `GOMAXPROCS=2`. The 32-vCPU machine had a load average
of 44 to 135 from other work at the start of the runs. The 10-million runs alternated.

| Stored IDs | Index | Insert, µs | Absent ID, µs | Stored ID, µs | Bytes written per ID | Peak RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 10 million | runs | 0.46, 0.49, 0.45 | 0.91, 0.64, 0.82 | 5.5, 4.2, 5.3 | 66 | 65 to 70 |
| 10 million | Pebble, 128 MiB cache | 2.6, 2.5, 2.6 | 6.7, 5.2, 3.8 | 27, 25, 22 | 156 to 167 | 241 to 246 |
| 10 million | Pebble, 56 MiB cache | 2.6 | 4.6 | 22 | 171 | 87 |
| 100 million | runs | 0.54 | 10.0 | 13.3 | 82 | 78 |
| 100 million | Pebble, 128 MiB cache | 4.2 | 120 | 123 | 284 | 432 |

The "stored" column of the runs omits the read of the 64-byte entry row, which is one more system call.

## Choice

Sorted runs. At 10 million IDs an insertion and a miss cost 1.3 µs against 7.8 µs, and at 100 million 10.5 µs
against 124 µs. The same code then also holds balances and postings, so the validator needs no other store.

## What is not good yet

The miss at 100 million was expected to cost 2 to 4 µs, and costs 10. That size happens to have 13 runs, and
each filter that exceeds the memory budget costs a `pread`. At the peak rate this is 0.04 core more than a young
ledger needs, though on arrival and not on the round's critical path. Not tried: a fan-in of 2 for large runs,
which would trade writes for fewer reads; and mapping the filters, whose pages would count as resident memory
that grows with history.

## The cost of the smaller filter budget

Three alternating runs of each commit, with `GOMAXPROCS=2`:

| Filters in the process | Absent ID among 10 million | Among 100 million | Peak memory at 100 million |
| --- | --- | --- | --- |
| 24 MiB (772ae2f) | 0.56 to 0.68 µs | 6.3 to 9.2 µs | 69 to 70 MiB |
| 8 MiB (6f6d9ba) | 1.6 to 1.9 µs | 9.1 to 9.9 µs | 42 to 43 MiB |

At 4,000 transfers/s that is up to 0.01 core more, for 27 MiB less.
