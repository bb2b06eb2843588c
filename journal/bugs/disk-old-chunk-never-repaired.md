# A damaged chunk that no peer has was never repaired

**Found by** a model tester.

**Symptom.** At a validator without an archive, one flipped bit in the old change log kept `dovetail_damaged_records` at 1.

**Cause.** Its peers had archives, and had deleted that part. Only they were a source.

**Fix.** If no peer delivers a chunk before the oldest state, the validator drops the change log up to that state, as its peers have.

**Cost.** A later index rebuild derives the old rows from the blocks, which is slower. A partition during the repair has the same effect.

**Test.** `TestOldChunkThatNoPeerHasIsDropped`, which also rebuilds without peers.
