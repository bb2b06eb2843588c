# A retry after a restart counted twice against the daily limit

Found by a model tester. Script: `connector-retry-counts-twice-in-daily-limit`.

**Symptom.** A settled payment without customer data was repeated at a restarted connector while its validator was down. The day's total then had it twice.

**Cause.** A retry is released if its position is at most the height that the connector knew when it accepted the retry. The read of the first height failed, its error was ignored, and the height was 0.

**Fix.** The request waits for that read, and gets 503 without it, before anything is charged. Failing at once used up a caller's ten retries during a restart of 20 s.

**Cost.** Until a validator has answered, such a token can neither start a payment nor approve a group.

**Limit.** By reading, a first validator that is behind the payment's block has the same effect. Restoring the highest settled height from the audit log would prevent it, but was not built: with a directory
from a ledger with higher heights, as after a fork's repair, new payments would pass for retries and escape the limit. Counting too much is the safe error.

**Test.** `TestRetryBeforeTheFirstKnownHeightCountsOnce`.

A model tester noticed that the wait for the first height took 15 s despite `wait_ms=0`. It now follows `wait_ms`, with at least 2 s for one read (`TestRetryBeforeTheFirstKnownHeightCountsOnce`).
