# Blocks of ec07d0b were unavailable after a sync

Scripts: `upgrade-history-unavailable-after-late-upgrade`.

- **Found by** a model tester.
- **How it showed.** A validator that was upgraded late loaded a checkpoint, and answered 503 for its earlier blocks for ever.
- **Cause.** Its block rows had no `RowsHash`, so no source matched them.
- **Fix.** Before a segment is checked or repaired, missing hashes are taken from the stored, certified summaries. That also heals affected directories. The import could not do it, because it skips the summaries that it already has.
- **Cost.** One pass over the summaries.
- **Tests.** `TestBlocksOfStorageVersion2AreServedAfterASync`.
