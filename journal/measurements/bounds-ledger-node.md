# Bounds and fatal errors of the ledger and the node

## Problem

One valid proposal made every honest validator exit (B1). It listed the oldest of the 2,048 recently certified batches, the
parent's commit evicted that batch, and `SaveVoteRecord` failed. In the reproduction, 6 of 6 honest validators of d6fd23a exit at
height 209. With the change below, that proposal is certified.

The cause was four owners of a batch's lifetime: the pool's pins (2 heights or 30 s), the ledger's pending map, its recent
set and the vote record. None covered the time from validation to the vote.

| Option | Verdict |
| --- | --- |
| Fetch the batch again before the vote, as d6fd23a tried | Every validator evicts the same batch at the same commit, so no peer serves it |
| Refuse manifests that list a certified batch | A new validity rule, so version 2 only. It leaves the expiring pin |
| Let a cached execution keep its batches | Executions are evicted. Without eviction, a proposal pins up to 32 MiB of batches and 380 MB of entries |
| Reference counts, released when a block is invalid or its period ends | Needs a new consensus action, and saves only disk space for the rest of one round |
| **One table in the ledger, and retention by height, on disk** | Chosen. `RetainBatches(height, manifest)` precedes the download. `DropBatch` frees the memory and leaves the record |

The 20 s refetch in the vote's path and the deferred drops are gone. The node-level test is
`TestValidatedBlockKeepsItsBatchesUntilItIsApplied`.

The lists below were made by reading. Sizes are for the block limits of version 1 unless a row says otherwise. "Faulty" means under a third of stake. **Fixed** marks what failed the check.

## Bounds, caches and evictions

| Bound | Can faulty stake reach it with data that is still needed? |
| --- | --- |
| Recently certified batches, 2,048 | **Fixed.** Eviction ends only one reference. A listed batch stays until its height is applied |
| `DropBatch` by the pool | **Fixed**, in the same way |
| Batches of the vote record in memory | **Fixed.** They could not be dropped, at 32 MiB for each retained block. They are now on disk, and start-up loads at most 32 MiB |
| Retained batches | No batch data is in memory. A validated proposal costs its manifest and its table rows, an estimated 200 KB at most, and up to 32 MiB of disk, until its height is applied. Only the period timers limit the proposals of one height, so this is a bound on the rate, not a constant |
| Disk of dropped batches | Up to 8 KiB of each stays allocated, because only whole pages are released. That is 8 MiB for a proposal, a quarter of what its proposer could have certified |
| Vote record, 16 MiB | **Fixed:** 1 GiB. A retained block takes at most 33 KB, 41 KB of addresses and its committee quorum, so the old limit was about 200 blocks, and the new one about 10,000. Consensus now retains at most 9 blocks with batches |
| Executions in memory, 128 MiB and at least 2 | Yes, harmlessly. An evicted execution is repeated from retained batches. Before, the pool could have dropped them |
| Running executions | **Fixed:** 2. Proposals that all waited for one withheld batch ran at once on its arrival, at up to 380 MB each. A slot is never held across a network wait |
| Validations that wait for a batch | They end with their height, and delay no other |
| Block limits: batch count and bytes | An invalid block for every validator alike. `collectBatches` stops loading at the limit |
| Entries of a block | **Fixed.** The 160 MiB of version 2 held 3.7 million transfers of 45 bytes, an estimated 1.9 GB in one execution. The limit is now 1,048,576 at that size, or 524,288 from version 4, and a proposer trims its manifest to it. Two running and two kept executions still take 3.4 or 2 GiB; see faulty-members-exceed-memory.md |
| Row fields: 24-bit index, 16-bit batch index and content length | A block holds at most 3.4 million entries and 3,072 batches, and a transaction 64 KiB |
| Operation work, keys, account ranges, firms, validators | The operation is rejected with `limit_exceeded`, below the checkpoint's decoding limits. The time that many firms add together is a rule of the protocol (F3) |
| Memtables, two generations | The older leaves only after its runs exist. A prefetch older than both is repeated |
| Resident filters, 80 MiB; balance cache, 16 MiB; open segments, 32 | Read from the file, or opened again. A segment that is in use or unsynced is never closed |
| Index hashes | Keyed with the directory's secret, and a match is compared with its row |
| Outcomes of the last 3 blocks | Older ones are read from the index |
| Entry trees, 16 or 131,072 entries | Rebuilt on demand. **Fixed:** a larger block was never cached, so each receipt read all of it |
| Damage list, 4,096; orphan candidates, 65,536 | Only the local disk fills them. The scrub waits, and a lost candidate only costs space |
| Evidence: 8,192 records of 64 KiB | One for each validator ID, of two fixed-size votes |
| Message queue | Each sender has its own capacity, and loses only its own messages |
| Event queue, 64 | Producers wait, and nothing is dropped. The consumer takes no lock that a waiting producer holds |
| Response limiter | Beyond the shared rate, each peer has its own |
| Validator sets, 4 epochs | Loaded again. The core has its own copies, and checks a message's epoch before it asks |
| Build deadline, 10 s | The proposer gives up its seat. The block limits keep an execution far below it |

## Errors that end the process

| Error | Can faulty stake cause it? |
| --- | --- |
| A missing batch in `SaveVoteRecord` | **Fixed.** The record is saved without it. `RecordSaved` names the manifest, and the core cancels that prepare vote and validates the block again |
| The same in `node authorize-recovery`, for a record of an applied round | **Fixed**, in the same way |
| `SaveEvidence` refuses, or cannot list its directory | **Fixed:** logged. An equivocator chose the moment. A failed write still stops the ledger |
| A failed write or sync | Only by filling the disk, at the rate that admission allows |
| No file descriptor | Peers use one UDP socket, and their reads share the segment cache. API connections are the API's limit (D4) |
| Index damage | No, and it no longer ends the process: the node opens the directory again, which rebuilds the index |
| A certified block fails execution, or differs from its header | No. Its commit quorum includes honest validators that executed it, so this means a fork or a bug |
| A certified block lacks a batch | No error: it is fetched until catch-up applies the height |
| `ErrStaleExecution` in a commit | No. `commitMutex` orders consensus and catch-up, and an applied height is skipped |
| A downloaded block | Its header, manifest and certificate are verified first, and its batches by hash. A failure there only rejects the peer's answer |
| A snapshot is no validator set | No. Each operation that changes one passes `CheckSnapshot` |
| `SetKeys` fails | Only with an empty key directory |
| An unsupported protocol version | Only governance activates one |
| The vote record does not decode, the identity is damaged, a listener fails | Local causes |
| Panics | The ledger, the store and the node have no `panic` call. Slices are indexed by decoded and validated fields, which the ledger's fuzz test exercises. `popMessage` runs only after a signal for a queued message |
