# What the lab records, and how the checker proves positions

## Problem

A run of 1,000 validators has 1.3 million transfers of 500 bytes on up to 250 hosts, which have no channel
between them. All their output must stay under about 50 MiB, and still show that each block holds exactly
what clients were told.

## Choice

- **No transfer is stored.** Ed25519 is deterministic, so the checker signs each transfer again from the seed,
  its index and the start time, for 20 µs each (`BenchmarkBuildTransaction`). That gives the salt and the
  content hash, and so each block's Merkle root, from the positions and results alone. Storing the 32-byte
  leaves instead would take 42 MB. Comparing lookups among validators would miss an entry that no client sent.
- **Three hosts store each block**, by height. A chain of 190 certificates of about 8 kB on each of 250 hosts
  would take 380 MB.
- **Answers are columns of differences**, under zstd. On 79,760 answers from 8 hosts:

| encoding, each compressed and flushed once a second | bytes for each answer |
| --- | --- |
| JSON rows | 12.2 |
| gob rows | 8.4 |
| gob columns of differences | 5.3 |

That run's whole history was 816 kB for about 64,000 transfers, and `check` took 0.7 s.

- **Monotonic reads need no ordering of records.** For each validator and height the checker keeps the earliest
  response and the latest request. Files can be merged in any order, in memory that follows heights, not reads.

## Can it fail?

`TestEachRuleFailsOnItsDefect` injects 30 defects into a real history. Each mutation below was also built into
the validator, and run with 10 validators and 500 ms rounds. The unchanged build passed each scenario.

| mutation | faults | violations |
| --- | --- | --- |
| No file sync counts | 5 power losses of all | `one_block_per_height`, `stable_position`, `no_conflicting_votes` and three more |
| No read gate | 5 old disks at 30% | `append_only_reads` |
| No restart fence | 12 power losses of all | `no_conflicting_votes` |
| Quorum of one half | twins at 30% | `one_block_per_height` and others, on 3 of 3 seeds |
| No fsync of a committed block | 5 power losses of all | **none** |

The last one survives. My reading is that the prepare vote has already made the block durable, so the cluster
certifies it again, and the read gate hides the gap. A test of the store has to catch it, not the lab.

The quorum mutation first survived too. The second twin signed the period in which the partition began. Its half
had seen the first twin's priority, held a proof within 0.5 s, and ignored the twins' committee seats from then
on: that half stalled, and the attack looked like a passed test. The second twin now stays silent up to the
first twin's last signed position. Its votes in the 12 s fault rose from about 50 to between 223 and 315, and
the ledger forked.

A twin also cannot finish the restart procedure inside a partition. A switch in the validator to skip it was
rejected, because production code should not have one. The twin's filter answers its own status request instead.
