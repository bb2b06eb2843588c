# Small receipts that retired keys cannot forge

## Problem

A receipt had a certified header for each epoch, and a whole snapshot for each change: 0.5 MB more each day at 2,000 validators, and 1 MB for each change. A state
file kept retired keys from signing for a later height, but not for a height at which they had been valid.

## Size

| Step | A year-old ledger, 2,000 validators |
| --- | --- |
| Format 1 | About 180 MB, derived from 20 kB for each epoch |
| Skip the epochs without a change | 20,496 bytes |
| A change has only its commit quorum, not the committee's votes | About 18 kB less for each change |
| A change has only the records that differ | About 1 MB less for each change, which leaves 2,350 bytes |

Skipping is as safe as the handoffs were: both assume that under a third of each snapshot's stake ever signs a false header. The receipt no longer shows that
the block's seed is the beacon's, which needs the previous epoch's last header. The commit quorum vouches for it, as for the block's execution.

## Time

Decompressing BLS keys is most of it. The figures are three runs each at a load average of about 15, with no change of the snapshot.

| Variant | One core | Four cores |
| --- | --- | --- |
| All 2,000 keys, decompressed in parallel and summed, minus the absent ones | 104 ms | 46 ms |
| **Only the signers' keys, on the first use of a snapshot** | 75 ms | |

The last meets 100 ms on any machine, and keeps a validator's vote path on one goroutine. The whole command takes 89 to 109 ms, with a genesis file of 1.2 MB. On a
stored ledger of 9,000 epochs of 4 blocks, listing 12 changes takes 0.5 ms, and building and checking a history proof 0.6 ms.

## The accumulator

| Where its state lives | Result, by reasoning |
| --- | --- |
| The 24 peaks in each header | 768 more bytes in every header, receipt and return |
| In the registry | The registry would change with every block, and go into every checkpoint |
| **Derived from the block hashes, which stay local** | Chosen. A sync needs nothing new, and blocks of versions 1 and 2 are covered without a migration |

The tree has the shape of the entry tree, so verifiers reuse `verify_path`. A validator keeps the nodes above 1,024 blocks, 1 MB for a year, and caches them in a
file. With a year's 16.2 million hashes in memory, on 4 cores at a load average of 20, a start takes 10 ms with that file and 1.0 s without it, and a path 0.4 ms.

## Which checkpoint a proof is for

A receipt is written before its verifier's checkpoint exists, so it cannot carry the right proof.

| Option, by reasoning | Result |
| --- | --- |
| The verifier keeps every block hash | 500 MB a year |
| The verifier keeps a root for each 1,024 blocks, and the receipt the path below it | A receipt of the latest 34 minutes has no such path, nor has one of format 1 |
| The receipt is made for one checkpoint, and omits the changes before it | It would not verify from genesis, or after the state file advances |
| **A separate, public proof, needed only if the snapshot has changed since the block** | Chosen. It can be attached to a receipt of either format |

Without any checkpoint, retired keys can still forge a receipt: nothing in the genesis file shows that they were retired. `verify receipt` first only said what it trusted, which left a forgery accepted by default.

| Default without `--state` | Result |
| --- | --- |
| Accept, with a note | A script reads only the exit status |
| Trust genesis for a limited time | Genesis has no time, and the forger chooses the receipt's |
| Keep a state file for each user, implicitly | The first use is as unsafe, and the verdict depends on a hidden file |
| **No verdict, unless `--node` confirms the block or `--trust-retired-keys` is given** | Chosen. Scripts that passed only `--genesis` need one more flag |
