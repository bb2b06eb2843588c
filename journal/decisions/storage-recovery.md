# Failed syncs, truncated indexes and the storage version

## A failed sync (C6)

After a failed `fsync`, ext4 marks the pages clean and keeps them in the cache. The next process read them, synced with success,
and showed a block or relied on a vote that a power loss then removed. `memfs` now models this. On the old code, 6 of the failure
points of `TestPowerLossAfterFailedSyncKeepsWhatTheRestartShowed` lost data: each vote register write and each block's log sync.

| Option | Verdict |
| --- | --- |
| Drop the cache with `posix_fadvise`, and read the disk | Only a hint, and Linux only |
| Read with `O_DIRECT` | Needs alignment, and not every file system has it |
| Write a marker when a sync fails | That write goes to the failing disk |
| **Write the data again, then sync** | Chosen. Identical bytes are safe under a torn write |

The commit register is written after a successful sync, so only blocks beyond it need this: normally none or one. Index
tables are written again by the replay anyway, and a sealed file is renamed only after its sync. A failed sync of a directory is
not covered: there is nothing to write again.

## A truncated index (C7)

Start-up read the last row of each table, and nothing of a run unless its filter was resident. It now reads each run's last page,
and the latest 256 snapshot files, which had the same fault. Verifying every byte would make start-up grow with history. So a flipped
bit is still found by a later read, and the node then rebuilds in the same process.

## The storage version

The index checkpoint has a new registry format, and version 2 blocks have a new header. d6fd23a takes the first for damage, deletes the
index, and then fails at the second. It does check one byte before it touches anything: the seal's version in `identity`. That byte
is now the storage version.

A table of migration steps with a progress marker was designed and not built: no file needs a rewrite, because each names its own
format and the old ones still decode. The migration is one atomic replacement of `identity`, before any other write. The first change
that must rewrite a file needs that table, and must still replace `identity` first.

The test takes a directory that the d6fd23a binary wrote, and four crash images before each file operation of the first start. Each image
must open with the same content and no rebuild, and must either be unchanged or fail d6fd23a's check. By hand, that binary refused a migrated
directory with `identity has unknown format version 2`, and the new one resumed its network.
