# A sync stored the history twice

Scripts: `storage-sync-doubles-disk-usage`.

- **Found by** a model tester.
- **How it showed.** Without an archive, a sync copied the log to `history/` and filled the disk.
- **Cause.** The log was freed only with an archive, and only after the last unchecked segment.
- **Fix.** The validator's own segments are copied oldest first, and the log is freed after each, also inside its 256 MiB files.
- **Cost.** Blocks that an earlier backfill appended out of order are freed only once all of them are copied.
- **Tests.** `TestSyncWithoutAnArchiveFreesTheLogAsItIsCopied`.
