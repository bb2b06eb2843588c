# Validators that repaired one segment aborted each other

- **Found by** a model tester, as a regression of 08d1fdc.
- **How it showed.** Four validators shared a slow S3 archive, and began to repair a truncated 17 MB segment 20 s apart. After 300 s it was still unreadable, and archiving had fallen behind.
- **Cause.** Each replacement was stored in `forks/` first, under a name that all siblings share and with a new salt, and copied from there. Each upload failed the others' copies, and their retries uploaded again.
- **Fix.** That step is undone, so a replacement is uploaded under the segment's name. The copy of damaged bytes stays: all siblings write the same bytes to its name, so it fails only once a repair has replaced the segment.
- **Cost.** One case of [`storage-forked-segment-replaced-without-copy`](storage-forked-sibling-replaces-segments.md) is open again: both sides of a fork finish a repair at the same moment.
  The repair above takes 57 s, against 13 s in 6024621, which keeps no copy. A segment whose last header is readable and of the own history needs no copy.
- **Test.** `TestUnfinishedRepairOfASiblingDoesNotAbortARepair`.
