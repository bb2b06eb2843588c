# A sync dropped the results of a young validator's own blocks

- **Found by** a model's reading, and reproduced in one process.
- **How it showed.** A validator with about 100 blocks and no restart point synced. Its own blocks were then `unavailable` until it had their segments.
- **Cause.** The sync first executes the log, unless that is as long as after a lost index. Its limit was the interval of restart points, which each opening draws anew, from 96 to 128 blocks.
- **Fix.** The limit is three intervals.
- **Cost.** After a lost index, up to 384 blocks are executed before a sync.
- **Test.** `TestSyncBeforeTheFirstRestartPointKeepsOwnBlocks`.
