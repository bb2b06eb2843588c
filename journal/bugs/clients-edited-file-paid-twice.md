# A corrected row was paid under both amounts

A model tester found it. In `clients-edited-file-paid-twice`, a run was suspended after its marker, the corrected file paid, and the first run then paid the old amount. In `clients-short-wait-paid-twice`, a halt delayed the first run's marker, and the corrected file waited too briefly.

**Cause.** The wait assumed that a run signs within 5 s of its marker, or of the start time in its record by the client's clock. Nothing enforced either.

**Fix.** A marker is a lease. Each row expires by the marker's block timestamp plus 5 s plus `--expiry`, and a changed file waits for that ledger time. A run that needs longer certifies the next marker, and stops if another version has taken that ID. The deadline counts from the block rather than from a value in the marker, because a short `--expiry` could otherwise end before the marker is certified. It is also no later than the one that 6024621 computes, so that release waits long enough.

The wait is skipped only if the ledger shows a result for exactly the marked rows, by their digest, or a record that covers the last marker does. A record now has a digest of its file of IDs, because simultaneous runs could mix the two files.

A marker of 6024621 limits nothing, and ec07d0b has none. Over such an incomplete run, a changed file is refused until `--earlier-run-ended` states that the process has ended; it then waits one expiry. Using up the old IDs with rejected transfers would need no statement, but works only with the record.

**Cost.** Two reads after each marker, and a further marker about every minute of a long run. A marker has two more fields, which 6024621 ignores.

**Tests.** `TestRunThatLearnsOfItsMarkerLateSignsNoRow`, `TestWaitCountsFromALateMarker`, `TestChangedFileIsRefusedWhileARunWithoutADeadlineMayBeAlive`, `TestRecordWithAnotherRunsIDsCountsAsLost`. The seeded model `TestNoRowOfOverlappingVersionsIsPaidTwice` fails on 6024621 with 6 of its 24 seeds.
