# A resubmission after the deadline got another rejection than its message

Found by a model tester, and reproduced in process.

**Symptom.** After its deadline, a message that the ledger had rejected got `RJCT TM01` without a position at `?resubmission=1`, and `RJCT AM04` with a position without that parameter.

**Cause.** The refusal for the deadline looked only for the attempt with the requested number.

**Fix.** A final `TM01` for a message with a rejected attempt is replaced with the outcome of the latest attempt.

**Cost.** That answer takes a marker's round, like any repeated `AM04`.

**Test.** `TestResubmissionAfterTheDeadlineGetsTheLastRejection`.
