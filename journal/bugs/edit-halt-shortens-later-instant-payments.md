# After a short halt, new instant payments timed out early

Found by a model tester, in the fix of [the connector's clock](field-connector-clock-rejects-instant-payments.md). No release has it.

**Symptom.** For 2 s after a halt of 12 s, reservations lasted 2 s instead of 14.

**Cause.** The round's block was certified late with its old timestamp. The estimate came from that block alone, and outranked the correct wall clock.

**Fix.** The estimate is the greatest of the recent statuses. A connector that has seen only one block accepts a wall clock within the age that a validator would not report.

**Cost.** A timestamp that a faulty proposer has moved 5 s ahead lengthens deadlines by up to that, for up to 500 s.

**Test.** `TestNoAgeThatAValidatorReportsMovesAStartOrADeadline`.
