# An interrupted large run reported too low a total, or lost its results

**Found by** model testers; `clients-overlapping-runs-count-twice.md` has the earlier attempts.

**Cause.** A run read all proofs and wrote all results after its last row or the signal, and had under 10 s for both.

**Fix.** `attribution` reads a request's proofs when that has ended. Each leading row whose result is final is then written at once.

**Cost.** With derived IDs, one lookup of markers for each block instead of one for the run.

**Test.** `TestResultsAreFinalWhileLaterRowsAreInFlight`.

**Open,** each with a test that is expected to fail.
- The rows that settled just before the signal are `unknown` if their proofs take over 5 s (`TestInterruptedRunCountsAllOfItsPayments`). A longer wait loses results to SIGKILL.
- The lines of rows without an outcome can only be written after the signal, which for millions of them can take over 10 s (`TestLargestInterruptedRunWritesItsResultsWithinTheStopTimeout`). They are the last lines.
