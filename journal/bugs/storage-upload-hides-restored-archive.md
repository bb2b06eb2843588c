# An upload hid that an archive was restored from a backup

- **Found by** a model's reading, and by a model tester in `storage-restored-archive-counts-as-complete`.
- **How it showed.** The archive lost its latest segments. The next upload came before the next check, so the archive kept its gap while the missing height was 0. A sibling's refill and a sync had the same effect.
- **Cause.** The check asked only whether the segment at the floor exists, and not at all while that was unchecked.
- **Fix.** The floor has a witness: the number and salt of the highest checked segment. A new witness is read before the old one is checked, so a restore at any time removes one of them. The salt shows a sibling's
  new upload. A refill is in random order, so the worker also looks for its own latest upload. A marker object that each validator rewrites would also cover a restore that removes only a sibling's repairs of older segments, but needs writes and a name
  that clones do not share. There the sibling refills the archive, or a read or the scrub finds the gap.
- **Cost.** Two more reads for each segment. A replacement of the witness, such as a repair, makes the validator check every segment again.
- **Tests.** `TestLaterUploadDoesNotHideThatTheArchiveWasRestored`, `TestArchiveThatIsRestoredDuringARefillIsNotReportedComplete`.
