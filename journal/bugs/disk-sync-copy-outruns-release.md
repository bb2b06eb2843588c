# The copy to `history/` outran the release of the log

**Found by** a model tester. It is also why `storage-sync-doubles-disk-usage` failed at times.

**Symptom.** After a sync, a validator without an archive needed up to 1.9 times its history, and filled its disk.

**Cause.** The release paused for 20 times the duration of its search, and that search is as long as the history. The copy went on meanwhile.

**Fix.** Without an archive, the log is also freed each time the copy has grown by one part in 64. The number of searches is logarithmic in the history's size.

**Test.** `TestLocalCopyFreesTheLogHoweverLongTheSearchTakes`.
