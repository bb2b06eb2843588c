# The archive

## Problem

At the peak load a validator wrote 78 TB a year, and a firm with 33 validators stored that 33 times. Every validator must still answer for every
position, nothing from outside may be trusted, and no round may wait for storage that can be slow.

## Decisions

**What stays local.** Keys, the ID index, balances, and one row for each block with its hash and the hash of its rows. The last field is new. With it, rows from
an archive or a peer are checked like batches, so a validator that synced from a checkpoint can use objects that it never verified as a whole.
The hash covers digests of 512 rows, because one digest for a block would make each movement of a statement read 560 kB.

**The unit is a checkpoint interval, not an epoch.** A default epoch at the peak load is 7 GB, too much to fetch again for one bad byte. 64 blocks are 256 MB. Floors that a sync
sets are then also segment boundaries.

**One mechanism for three jobs.** Filling an archive, repairing it, and fetching history after a sync are all "make sure that this object exists and is right", with
different sources. Inserting old rows into the live index instead would have needed postings in any order. The price is that a validator without an archive
has a local one, `history/`. A sync of protocol version 2 still fetches single blocks into the log, because older peers do not serve rows.

**Objects are compared, not hashed.** The first idea was identical bytes on every validator, with a digest as the name. But two validators hold
different valid certificates of one block. So certificates come last, all else has a fixed layout, and the read-back builds the object again into a sink that
compares. The same code verifies another validator's upload. A race between two uploads needs no lock: either result passes.

**The key's hash is in the path.** Otherwise a validator with a wrong key finds every object damaged, and replaces it with one that its siblings find damaged.

**Statements.** A local posting for each account and segment would cost up to 32 bytes for each transfer. Scanning segments would take 246,000 reads for a year.
Pointers from each segment to the account's previous one make a dormant account cheap and a busy one's old statement slow. Summaries with a fan-out of 16 bound both: a statement over
all 9,000 segments of the generated ledger made 51 requests on average, for 6 movements. Above the floor, an opening balance comes from the next movement or
the current balance, so recent statements work while the archive is down.

## Faults found on the way

- Catch-up serves peers from as few as two reader slots. Two hung archive reads would have blocked the pending batches that a round needs. A read now
  frees its slot after 50 ms, and a test fails without that. The API's workers had the same fault.
- With the archive down, another firm's used ID gave `unavailable` and an unused one `forbidden`. A refused lookup now reads a decoy entry.
- Punching holes keeps a table's offsets, and ext4 ends a file at 16 TiB. The entry table would have stopped every validator at one height, in the third year.
- Right after a bulk upload of 30 million transfers, postings still took 32.6 bytes each, and after the next restart point 0. Files go only when no restart point names them.

## Not measured

A remote S3 service, whose round trips should dominate a lookup; and a segment at the highest block size, whose blocks are each held in memory while they are written.
