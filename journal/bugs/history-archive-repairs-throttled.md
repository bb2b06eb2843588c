# Repairs ran at one object in 30 s

Scripts: `history-archive-repairs-throttled`.

- **Found by** a model tester.
- **How it showed.** After an archive lost segments of an unwritten summary, repairs took many minutes, and archiving stopped.
- **Cause.** The summary's failure paused all work, and named one missing child each time.
- **Fix.** Each kind of work has its own backoff, and one missing object starts a check of all.
- **Cost.** See [storage-lost-archive-not-rebuilt.md](storage-lost-archive-not-rebuilt.md).
- **Tests.** `TestMissingChildrenOfASummaryAreRepairedWithoutBackoff`.
