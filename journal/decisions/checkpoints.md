# Certified checkpoints

## Problem

A replaced validator executed all history: by estimate, 12 days for each year at the peak load, and its stake was missing
meanwhile. A damaged index was rebuilt from genesis too: 57 s for the large ledger of `journal/measurements/figures-before-0.5.md`.
Nothing compared a validator's stored state with the others', unless a transfer happened to use the wrong value.

## What a checkpoint is

| Option | Verdict |
| --- | --- |
| A dump of all balances and IDs at each epoch's end | Not built. Its cost follows the ledger's age, and the runs are keyed by a secret of each directory, so it needs a sort as well. |
| Each epoch's changes, derived from the index in the background, and a header that must commit to them an epoch later | Not built. A slow or restarted derivation then holds up votes, worst with epochs of four rounds. The entry rows also lack the accounts and the counters. |
| The same, with an optional commitment | Not built. A voter that has not finished must either delay the round or vouch for what it has not seen. |
| **A record of each block's changes, appended after the commit** | Chosen. It is one more derived file, whose end the index checkpoint stores, so a restart repeats it with the ordinary replay. Nothing can fall behind by more than a block. |

`BenchmarkRound` with `GOMAXPROCS=2`, 60 rounds, before and after in turn, on a machine with a load average over 100:

| | Before | After |
| --- | --- | --- |
| CPU time for each transfer | 4.10, 3.76, 3.82 µs | 4.23, 4.20, 3.82 µs |
| Certified to visible, median | 2.1, 2.0, 1.8 ms | 2.2, 1.6, 1.8 ms |
| Bytes written for each payload byte | 1.28 to 1.29 | 1.37 to 1.42 |

**Every 64 blocks, not every epoch.** With a commitment one epoch later, a new validator would still download and execute one to
two epochs: 7 to 14 GB at the peak load, or 60 to 120 s at 1 Gbit/s. Now it is at most 128 blocks.

**Whole rows, not only IDs and balances.** A record has 68 bytes for each settled transfer, where an ID needs 18. In exchange the
index is complete after an import, and an old block is only stored and linked: never executed, and in any order. The alternative
needs a second index that replays from genesis beside the live one. The same import gives the local rebuild. The price is that
a sync still grows with the history, and that the chunks take 68 bytes of local disk for each transfer.

**A private link.** Headers are public. With the chain's link as the header's field, an outsider could test a guess of one
interval's changes. The link starts from the genesis salt, and the header has only a hash of it.

**The registry** is in a record whenever an operation has settled since the last checkpoint. Comparing encodings would be wrong:
an address that changes and changes back leaves a validator that starts between the two with the wrong one.

## Version 1 history

A rebuild at the upgrade would have made the coordinated restart as long as a replay. The records of version 1 are derived from the
stored rows and transfers instead, while the validator votes. This is the one derivation that can be slow, so the validator
announces version 2 only once it has finished.

## What failed

- The migration first marked only settled proposals, and execution marks rejected ones too. The two gave different hashes. The
  test that executes one history both ways found it.
- A restored block's record and batches shared one fsync. After a power loss, a repeated import could link a record whose batches
  were torn. The crash test showed it only on a busy machine, where the index checkpoint of the import was still unwritten.
- A lookup of another firm's ID answered `unavailable` for a missing block and `forbidden` for an unused ID, which showed
  whether the ID was used. Both now give `unavailable` while history is missing.
- The import of 30 million transfers uses 67 to 78 s of CPU time, in three stages of about 12 s each, and merges. Decoding in parallel
  and writing the ID run beside the others took 56 and 22 s, against 47 and 36 s without, at load averages of 130 to 180.
  That shows nothing, so it was left out. It needs a quiet machine.

## Checks of the tests

Each of these removals fails a test: the certificate check of the offered header, the digest check of a chunk, the fsync before
`certified`, the fsync of restored batch rows, the protection of restored batches from the release of orphans, the import of
counters, and the registry in a record.

# States (protocol version 3)

## Problem

A version 2 checkpoint is the whole change log: 68 bytes for each transfer ever made, with every balance that was ever replaced,
downloaded first and imported afterwards. 30 million transfers took 71 to 82 s, of which 46 to 55 s were the import, and a year
would take days. The log also had to stay on every disk.

## How balances are committed

IDs are simple: they are only appended, so they are a stream in row order, served from the index's key table. Balances are replaced.
None of the rejected options was built; their figures are derived.

| Option | Verdict |
| --- | --- |
| A multiset hash, updated by each change | A lattice hash costs two 2 KiB expansions for each change, and would be a primitive of our own. No chunk can be checked before the last. |
| A Merkle tree over pages, rehashed at each checkpoint | With 10 million uniformly used accounts, even 10 transfers/s dirty most pages in an interval. Short epochs would have written 240 GB for the generated ledger. |
| A log with cleaning, which appends live entries again | Needs an index lookup for each cleaned entry, and a sync downloads about one replaced balance for each live one. |
| Deterministic levels of sorted runs, each with a hash | Ties consensus to the index's merges, and the runs are keyed by a secret of each directory. |
| **A whole sorted table, rewritten when enough has changed** | Chosen. The trigger is the growth of the change log, so the cost for each transfer is bounded whatever the table's size. Its input is the change log and the last table, so it reads no index and a restart just repeats it. |

The first design's fear was a derivation that holds up votes. Here a header commits to a table later the larger that is, by a rule that
every validator computes, and at 250,000 transfers/s the work takes a sixth of the time that the rule leaves.

**The tail.** A state can be hours old on a quiet ledger. Executing the blocks after it would cost 500 bytes for each transfer, so the header
still commits to the change log too, and a sync takes those records, at 68 bytes. They do replace some of the table's balances: about 70 MB of
the 648 MB in the large run. A state at every checkpoint would avoid that, at an upkeep that grows with the accounts.

**Order.** A year's keys take hours, and peers keep a table for minutes. So the table comes last, and after a failed fetch the import
continues with a later state: the streams of summaries and keys only grow.

**The import runs inside Open, with the ledger closed.** Importing beside the live index needed a guard in every read, or a frozen second
index. The price is that the API can only say `unavailable`, and that an abandoned import is repeated from the local chunks.

**States start in version 2.** Otherwise the first one would cover all history at the activation, on every validator at once. The
background migration of version 1's change log went away with that: the index is rebuilt once.

## Result

From an empty disk to voting with 30 million transfers: 14.0, 11.4 and 11.3 s, at load averages of 31, 70 and 44. The earlier 71 to 82 s were measured at
90 to 150 and not repeated, so the fair comparison is of bytes: 608 to 648 MB against 2,040. The download runs at 78 to 90 MB/s of the link's
125; it was not profiled.

The source's p99 is 2.36 to 2.41 s before the other validator has ever connected, and 2.06 to 2.09 s during and after the sync, also once
that validator has stopped. The earlier runs show the same step. Its cause is unknown, so the later phase is the baseline.

## Upkeep

`BenchmarkUpkeep`, 10 million accounts, CPU time for each transfer, one run each at load averages of 28 and 44:

| | 4,000/s: log, state | 250,000/s: log, state |
| --- | --- | --- |
| First version | 0.86, 1.64 µs | 0.32, 0.90 µs |
| One pooled encoding buffer; rows decoded 512 at a time and hashed from their stored bytes; one sort buffer | 0.52, 1.18 µs | 0.28, 0.77 µs |

The three changes were not timed apart. SHA-256 is now the largest item, then the copy of each record out of its chunks.

## What failed

- A validator that was ten minutes behind would have taken a state, which put its whole history below the floor. Without an archive
  it would have fetched every row again and stored every batch twice. It now takes records while it has more blocks than it lacks.
- Treating a lost `changes/` as index damage rebuilds it, but with an archive the log no longer starts at genesis. If every validator
  had lost it, none could have started again. The replay now reads history segments first.
- A replay from genesis is right if all validators lost their checkpoints, and wasteful if one did. No validator can tell which, so it asks
  peers for 15 s first.
- Chunks are fetched in ranges, because 9,000 epochs gave as many small ones. A rebuild then stopped at the start of the range with a
  damaged chunk, not at that chunk, which the test of a damaged change log found.
- After a sync the head's block can be below the floor. Reading it from the archive made voting depend on the archive.
- A restart point at a checkpoint's last block saved no certified checkpoint, because the header's was no longer among the last two.
- A peer could offer a mid-epoch block as the handoff, and so move the walk past every existing header: 123 s in the test, against 16 s.
