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

## Not solved

Entries without a position (replays, expired or unauthorized ones) are charged to no one. A faulty proposer can fill its own blocks
with them, and a faulty batcher can pad one new transfer. A limit on that share of a block would also reject honest blocks after a
partition, when both sides have batched the same transactions.
