# An emptied archive was not refilled

Scripts: `storage-lost-archive-not-rebuilt`, `reports-archive-loss`.

- **Found by** a model tester.
- **How it showed.** An archive was emptied at the same location. It stayed empty while every metric said complete.
- **Cause.** Only a new name of the location started a check.
- **Fix.** The floor's location includes the salt of segment 0, which differs for each upload. The worker compares it, and looks for the last segment, at its start, every 10 s and before it frees the log. Any object that is missing after it was checked
  makes every segment unchecked. A marker object would do the same, but the salt needs no new format, and a validator of 6024621 that refills the archive changes it too.
- **Cost.** Three small reads every 10 s. The first start after the upgrade checks every segment, with two reads each. Meanwhile `dovetail_missing_history_height` is above 0, and a forbidden lookup gets `unavailable`.
- **Tests.** `TestArchiveThatLosesObjectsIsRefilled`.
