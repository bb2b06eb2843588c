# A restored backup discarded the only copy of a segment

Scripts: `storage-backup-discarded-by-sync`.

- **Found by** a model tester.
- **How it showed.** Every firm had lost a segment. A backup that had it was restored, synced, and never served it or archived again.
- **Cause.** As in [storage-sync-discards-unarchived-history.md](storage-sync-discards-unarchived-history.md). The worker also retried one unchecked segment for ever, before any other work.
- **Fix.** The validator's own segments are stored first. The unchecked segments are a set, and one that fails waits for the next pass. Each kind of work has its own backoff, and a summary is left out until it has all of its segments.
- **Cost.** The file `floor` has only the set's bounds, so a restart looks for some segments again.
- **Tests.** `TestSegmentThatNoPeerHasBlocksNeitherOthersNorArchiving`.
