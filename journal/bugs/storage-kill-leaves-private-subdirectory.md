# A kill could lock other users out of a shared archive directory

- **Found by** a model tester's reading, and reproduced in process.
- **How it showed.** A new subdirectory kept mode 700, which only its owner can change.
- **Cause.** It got the root's permissions only after its `unsynced-*` marker was removed.
- **Fix.** It gets them while the marker exists. After a kill, the next writer replaces the empty subdirectory.
- **Cost.** Two more calls of `stat` for each new subdirectory. In a root with the sticky bit, only the owner can replace it.
- **Test.** `TestAnotherUserReplacesASubdirectoryThatAKillLeftPrivate`.
