# Firms' allowances

## Problem

A constant of 20,000 transfers/s used to bound the disks' growth. At 100,000/s one firm could add 5 TB a day to every validator.

## Options

| Option | Why not |
| --- | --- |
| A token bucket in each validator's API | A firm with 30 validators gets 30 allowances, and a faulty one has none |
| Execution rejects the excess with a result | A rejection takes a position and consumes the ID, so it fills the disk and breaks retries |
| Only execution skips the excess | The batch is stored anyway. Honest transactions in flight would be dropped without a refusal |
| A block with the excess is invalid | Batches mix firms, so one firm would hold back the others, and an honest proposer could lose its round |
| Charge skipped entries too | Anyone can replay a firm's skipped transactions, and so exhaust it. Batches are unsigned in a block, so their builder cannot be charged |
| One bucket in the ledger, enforced in four stages | Chosen |

## Decision

Execution charges positions to three counters for each bucket. Counters only grow, as the state check requires, and checkpoints carry
them with no new format. Submission, batching, proposal and execution refuse at thresholds that are one full block apart. With one
threshold, a firm that hovers at it would get honest mixed batches dropped, and its own batches stored but not charged.

The first idea for the gap was a quarter of the burst. But what is in flight follows the block size, and would overrun a small burst's
gaps. The price of fixed gaps is that a faulty validator can overdraw by three to four million transfers once, which the refill then repays.
The ingress validator adds its own accepted submissions to the ledger's figure, so an honest client is refused at the burst itself.

Operations have a fixed bucket of their own. In a shared one, a stolen payment key could block its revocation. With none, operations
of 64 KiB would fill the disks.

The default rate is half the network's peak load. The largest firm of `hour-8.json` sends 1,470/s and 5.4 million transfers, and that
of `capacity-4.json` 2.9 million; both figures are derived from the scenario files.

## Cost

`BenchmarkRound` with 50,000 transfers, four runs of each build at the same time on a busy machine: an execution took 29 to 34 ms
without allowances and 29 to 36 ms with them. A first version kept the meters in a map. Three short runs showed it 15 to 50% slower,
which the longer runs did not confirm.

## Entries without a position

Version 2 charged only positions. A valid block with no entry stored 151 MiB, and a firm that signed its transfers with many expiries stored 8.4
times its allowance. Honest blocks also have such entries: a retry at a second validator, or a transaction that expired on the way.

| Option, by reasoning | Why not |
| --- | --- |
| Limit their share of a block | After a partition both sides have batched the same transactions, so honest blocks fail. An attacker still gets the share, in every block |
| Charge the signer | A faulty proposer replays a firm's transactions, and spends its allowance |
| Charge the signer once for each signed transaction, and the proposer for replays | Needs a permanent record of each such transaction. A client that sends one transaction to eight validators spends the proposers' allowance |
| Charge the batcher | Batches are unsigned in a block, and the same client attack applies |
| **Do not store them** | Chosen for version 3 |

A transaction without a position has no effect, so the block without it executes identically. The header commits to both manifests. Consensus sees
only the proposed one, and everything after the commit only the pruned one, so catch-up, repair, archives and audits did not change. No block is
invalid for its waste, and selection needs no rule. In the test, a block with one new transfer and 160 others stored 684,903 bytes before, and one
batch of 4,255 after.

A first idea let consensus accept either manifest. A proposer could then send the pruned one to some validators and an invalid proposed one to the
rest, and one hash would be both valid and invalid. So a validator does not serve a head that it has only in pruned form; catch-up does.

What it costs: a batch that loses a transaction is copied, hashed and written a second time. A block in which every entry takes a position skips all
of that. `BenchmarkPruning` executes 100,000 transfers in 250 batches on 4 cores, at a load average of 27: 31 to 35 ms with no copy, 30 to 37 ms with one in
a tenth of the batches, and 47 to 56 ms with one in each.
The proposed batch was already durable for the vote, and is released four blocks later. The log releases whole pages, so up to 8 KiB of
each such batch remain until its segment is deleted. Copies still use the link and the block limit.

## The default of version 3

At 2,000/s, a firm that had spent its burst could not send the peak of 4,000/s. The rate is now 8,000/s, because a connector's payment of 2 to 3 KiB
costs 2. The burst of 10 million exceeds all transfers of either capacity scenario (6 and 7.5 million), however firms divide them. A round of either has
at most 125 MB and 500,000 entries, so the byte limit stays: a higher one would let a faulty proposal take more memory. The batch count rose to its
maximum, for many small batches.
