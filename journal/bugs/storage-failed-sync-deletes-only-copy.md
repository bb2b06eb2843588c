# A failed directory sync deleted the only copy of a segment

A model tester found it. In `storage-failed-sync-deletes-only-copy`, one validator got `EIO` from a shared archive for 20 s. It replaced a segment that all had freed, and then deleted it.

**Cause.** After a failed sync, a later one can succeed without the name, so d4fadea removed the object to force another upload. Other validators may already rely on that object, also after a first upload.

**Fix.** An upload never removes an object. `Sync` reports it as damaged until another upload has renamed and synced it, and `History.Ensure` then uploads it again.
[storage-failed-sync-forgotten.md](storage-failed-sync-forgotten.md) has how every validator learns of the failure.

**Cost.** One more upload.

**Tests.** `TestFailedSyncKeepsTheObjectAndRequiresAnotherUpload`; `TestObjectWhoseNameFailedItsSyncSurvivesAPowerLoss` covers the second upload.
