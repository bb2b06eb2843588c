# A moved audit file reset the daily limit

Found by a model tester. Script: `connector-rotated-audit-file-resets-limit`.

**Symptom.** After the day's file was renamed and the connector killed, a token paid 1,800 of a limit of 1,000.

**Cause.** The start replayed nothing from a file that was shorter than the snapshot's offset.

**Fix.** With a daily limit, the connector refuses to start, and names the remedy. A file that is moved before the day's first snapshot, within 10 s of its first record, is not detected.

**Cost.** Such a start needs an operator.

**Test.** `TestMovedAuditFileDoesNotResetADailyLimit`.
