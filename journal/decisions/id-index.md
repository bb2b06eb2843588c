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
- **Sorted runs** (`internal/validator/store/sortedruns`). The key is a keyed 64-bit hash, and a match is checked against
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

## Second design: bounded reads and 24 bytes

### Problem

The sorted runs had three faults that only years show. Their filters need 1.6 bytes of page cache for each ID, 160 GB at 10^11. Without it,
a miss reads one block of each of up to 30 runs. And a match was checked against the 64-byte entry row, so that row could never be archived.

### Options

- **An on-disk hash table, updated in place.** One read for each lookup, but one random page write for each ID: 16 MB/s at 4,000/s, and
  1 GB/s at 250,000/s. It also needs a write-ahead log. Rejected on paper.
- **Runs of exact keys.** 18 bytes of key and 5 of row in sorted order fit 24 bytes. But a checkpoint needs the keys in an order that all
  validators share, which would be a second copy, and each merge would rewrite 23 bytes instead of 6. Rejected on paper.
- **A key table in row order, and runs of short hashes.** Built. The table is also the checkpoint's key stream, so the IDs are stored once.

A record of a run is a Rice-coded hash distance and a row offset. A larger run needs fewer bits for the first and more for the second, so the
sum stays at the hash width plus 1.5 bits. With 44 bits and pages filled to 96% that predicted 6.05 bytes, and measured 6.11. 46 bits would cut chance
matches at five years from 3.6% to 0.9% of lookups, for 0.26 bytes, which would pass 24. Firms take 12 bits, so a sector holds 29 keys, not 28: 17.66 bytes instead of 18.29.

Two cold runs whose size ratio grows replace the levels. That rewrites each ID sqrt(2N/H) times, where H is the 25 million IDs with filters:
100 times in the first year. It sounds ruinous and is 2.4 MB/s. A third cold run would rewrite 26 times, for half as many reads again; reads are the scarce resource.

**Time-ordered IDs.** The first idea was each run's highest timestamp. One random ID that looks like a UUIDv7, or one client with a wrong clock, ruins that
forever, and every fix that compares with block time needed a second index of future IDs. Storing the first row of each (firm, 65 s) bucket needs no
clock at all, and also skips the hot filters. A test counts under 0.02 reads for each such ID, against at most 2.1 for a random one.

### Results

| IDs | Bytes for each | Build, wall time | Absent ID, CPU | Stored ID, CPU | Live heap after the build |
| --- | --- | --- | --- | --- | --- |
| 30 million | 23.74 | 6.3 s | 3.2 µs | 6.9 µs | 1.6 MiB |
| 100 million | 23.77 | 20 s | 3.7 µs | 7.6 µs | 2.4 MiB |
| 1 billion | 23.77 | 359 s | 7.5 µs | 16.6 µs | 2.8 MiB |

These are single runs with a warm page cache; only the last had its machine alone. All IDs are in cold runs after such a build, so no filter is in the heap.
The first design took 10 µs at 100 million, and 1.2 µs at 20 million. A random ID is thus dearer from 25 million IDs until the old filters would have left memory.

At first every batch spread its reads over up to 32 goroutines: 4.9 µs for each absent ID with one cold run. Reading serially until four reads take 50 µs gave 3.2 µs.

With a billion IDs and an empty page cache, three alternating runs had a p99 of 2,469, 2,477 and 2,481 ms, against 2,460, 2,457 and 2,457 ms for an empty
ledger. The disk delivered 11, 21 and 24 kB for each transfer, where two reads explain 10. The later runs also had the first ones' blocks to scrub and execute;
kernel readahead is the other suspect, and `POSIX_FADV_RANDOM` was not tried. The virtual disk may be cached by its host, so a real one can be slower.

### What is not good yet

A damaged cold run is rebuilt from all keys, which takes days after a year. Dividing the runs by hash prefix would shrink each merge and its temporary space, but a
repair would still scan every key. Parity pages in each run would repair most damage in place.
