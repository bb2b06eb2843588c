# A block that no validator had held up the others

- **Found by** a model's reading.
- **How it showed.** After an import of the change log, eight such blocks kept the validator from fetching any lower one. One such block, missing or damaged, stopped archiving for good.
- **Cause.** The backfill always took the highest missing blocks, and the floor rose only over a stored segment.
- **Fix.** The backfill makes descending passes, and reads move a block to the front once in a pass. If an upload has lacked a block for 30 s and no peer has it, the floor rises over its segment, which is unchecked and
  keeps its rows and log, as after a sync. Nothing new is deleted.
- **Cost.** The index and the change log are not freed beyond that segment until the block is found. [The log is](lost-block-keeps-later-log-files.md).
- **Tests.** `TestBlocksThatNoPeerHasDoNotHoldUpTheBackfill`, `TestBlockThatNoPeerHasDoesNotHoldUpArchiving`.
