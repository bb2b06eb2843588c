# A new, unreachable archive hid the blocks in `history/`

- **Found by** a model tester.
- **How it showed.** A validator that had synced without an archive got one that did not answer yet. Its old blocks were `unavailable`, although they were on its disk.
- **Cause.** Reads tried `history/` only while a segment was unchecked, and that needs an answer of the archive.
- **Fix.** They also try it until the archive has been identified.
- **Test.** `TestUnreachableNewArchiveDoesNotHideLocalSegments`.
