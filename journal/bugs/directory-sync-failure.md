# A restart relied on names whose sync had failed

- **Found by** a model's reading of the documents and the journal.
- **How it showed.** In `memfs`, which now models it: a directory's sync failed, the restart showed the block, and a power loss removed it. An archive object was lost in the same way.
- **Cause.** A later sync of the directory can succeed without the entry. `changelog.Segments` also closed a file before its sync, and Linux can forget a write-back error then.
- **Fix.** The process that sees the failure removes the new segment, of which nothing is acknowledged. An archive object [stays, and is uploaded again](storage-failed-sync-forgotten.md). A rebuild creates the index tables under new entries. `Segments` keeps each file open until its sync. A process that is killed between the failure and the removal is not covered.
- **Cost.** Up to 32 open files for each stream.
- **Tests.** `TestBlockInASegmentWhoseNameFailedItsSyncIsNotShown`, `TestObjectWhoseNameFailedItsSyncSurvivesAPowerLoss`, `TestPowerLossAfterFailedSyncKeepsWhatTheRestartShowed`, `TestSyncReportsAWritebackFailureThatALaterDescriptorWouldMiss`.
