# Many senders fill a block whatever their firms' weight

- **Found by** a model's reading, and reproduced in a unit test. It was not shown on real processes, which takes about 180 validators with a backlog.
- **Symptom.** Behind 400 senders with two batches each, a firm with half of the stake got 0 of a block's 180 batches. It waited until the older batches were gone, and then got one batch in each block.
  So did the batcher. One firm with enough validators could cause that.
- **Cause.** `SelectBatches` built a new start-time fair queue for each proposal, with a flow for each sender. Every flow starts with the same tag, so the first batch of each sender came first, in
  arrival order, and weights applied only after that. A block holds 180 full batches of the smallest transfers, and a proposal among 1,000 validators lists 320.
- **Fix.** The flows are firms, and each batcher. A firm's senders share its flow as before. The batches within a firm's weight of every block limit precede all others, which covers more firms than a block has batches.
  Only the proposer's choice for a full block changes, so no rule of a block or of censorship does.

| Option | Why not |
| --- | --- |
| Order by finish tags | The queue has no memory between blocks, so a firm whose weight is less than one batch would never be listed |
| Also reserve the weight of idle firms for the busy ones | The same |
| A random first tag for each flow | It is fair on average, but a small firm without a backlog would miss blocks that list it now |

**A regression.** A model tester showed that the first fix starved a small firm: in a 1 MiB block, four large firms' parts left 88 kB, so its batch of 130 kB entered no block, and 260 transfers expired.
The firms whose first batch exceeds their weight now pool their weights, and the pool holds at least one batch, so the others lose at most one batch of a block.

**Cost.** A proposer sorts its candidates twice. When more firms have a backlog than a block has batches, what the reserved parts leave goes one batch to a firm, oldest first.
The recovery of 1,000 validators, whose proposals are full, was not measured again.

**Tests.** `TestFirmHasItsWeightOfABlockAmongManySenders`, `TestFullBlockListsABatchAboveItsFirmsWeight` and `TestFullBlockListsSendersWithoutABacklog`.
