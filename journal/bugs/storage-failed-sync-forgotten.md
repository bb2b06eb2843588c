# A failed sync of an archive's directory was forgotten

- **Found by** a model's reading.
- **How it showed.** In `memfs`: a directory's sync failed. The restarted validator, or another of the firm, took the object as durable, and a power loss removed it. If the
  failed sync was that of a new subdirectory, the power loss removed every object in it, also without a restart.
- **Cause.** The failure was only in the memory of one process, and only for objects. A segment that a validator found after a sync was never synced. The seeded test's wrapper hid the store's type, so it never called `Sync`.
- **Fix.** A marker file exists from before each change of a directory entry until its sync has succeeded, so nothing has to succeed after the failure. An object with an abandoned marker is uploaded again.
  A subdirectory gets no object before its own name is durable, and one with an abandoned marker is created again, by an `rmdir` that cannot remove an object. `Sync` is a method of `Store`.
- **Cost.** An empty file for each upload, and five syncs of clean directories for each checked segment. Another writer's abandoned marker delays one check by 5 s. Commit 6024621 writes no markers, so its failed syncs stay unknown.
- **Test.** `TestFailedDirectorySyncIsKnownAfterARestartAndToSiblings`.
