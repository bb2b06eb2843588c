# A resubmission after the deadline changed the status of a duplicate

Found by a model tester (script: `connector-expired-resubmission-changes-duplicate`).

**Symptom.** A message with one transaction twice got `AM04` and `AM05`. Resubmitted after its deadline, the copy got `AM04` with the first transaction's position.

**Cause.** `resolveRepetition` kept the copy's refusal for the deadline, which `applyLatestAttempts` then replaced.

**Fix.** An expired resubmission of an equal copy gets `AM05`.

**Cost.** None.

**Test.** `TestResubmissionAfterTheDeadlineKeepsTheStatusOfADuplicate`.
