# An unmounted archive was created again

Scripts: `history-unmounted-archive-recreated`.

- **Found by** a model tester.
- **How it showed.** After an unmount during an upload, blocks were archived under the mount point and freed.
- **Cause.** `Directory.Put` created every parent of the object, including the root.
- **Fix.** It creates only the directories below the root. An archive that is swapped is noticed as in [storage-lost-archive-not-rebuilt.md](storage-lost-archive-not-rebuilt.md). `Archive.Sync` also has a timeout now, for a hung mount.
- **Cost.** None.
- **Tests.** `TestUploadDoesNotCreateAnUnmountedRoot`, `TestSyncOfAHungMountEnds`.
