# Certified checkpoints

## Problem

A replaced validator executed all history: by estimate, 12 days for each year at the peak load, and its stake was missing
meanwhile. A damaged index was rebuilt from genesis too: 57 s for the large ledger of `docs/performance-interfaces.md`.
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
