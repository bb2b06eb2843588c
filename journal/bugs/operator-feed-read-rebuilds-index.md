# A feed read took an undamaged validator out for an index rebuild

**Found by** a model tester.

**Symptom.** After a sync, a read of blocks that were moving to the archive logged "index/batches fails its checksum", and the validator closed its ports.

**Cause.** `ReleaseHistory` frees batch rows, which then read as zeros. Reads of entry rows and postings knew that, and `ReadBatchAddresses` did not. `RepairBlock` had the same race.

**Fix.** Every read of a releasable table goes through `checkReleasableRead`. It gives `ErrReleased` below the released end, after which a query starts again with the new floor, and a repair is dropped at its next attempt.

**Test.** `TestReleaseKeepsKeysBalancesAndLaterHistory` now reads batch rows too.
