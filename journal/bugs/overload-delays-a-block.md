# An overload of the links rarely delays a block by over a second

**Found by** repeating `TestRoundsKeepTheirIntervalAndMemoryIsBoundedAtTenTimesPeakLoad`, which allows gaps of 3 s at 2 s rounds.

**Symptom.** It failed 3 of 211 runs, with gaps of 3.15 to 3.25 s, and once more with 4.6 s in an earlier series. At d2a948e5 it failed 2 of 23. With the seats of version 5 it failed 1 of 43.

**A wrong guess** was that only the onset causes it. The one failure that was timed came over 7 s after the onset.

**Not fixed,** and the cause is unknown. [pacing.md](../decisions/pacing.md) traced a similar delay to a repeat of the committee votes. The test keeps its limit, so it can fail CI.
