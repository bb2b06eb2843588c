# A batch's verdict depended on the shards that arrived

- **Found by** a model tester, by reading. A faulty sender can sign a tree whose first unused leaf is not zero. Receivers that had the last shard accepted the batch, and the others refused it and ignored the sender.
- **Cause.** That shard's proof stored the unused leaf, and the check of the root kept it.
- **Fix.** The check clears the unused leaves first. Honest batches do not change.
- **Test.** `TestRootWithANonZeroUnusedLeafIsRejectedByEverySubset` fails without the fix. It was not shown on real processes.
