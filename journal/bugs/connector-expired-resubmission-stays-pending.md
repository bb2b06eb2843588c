# A resubmission that missed its deadline stayed pending

Found by a model tester. Script: `connector-expired-resubmission-stays-pending`.

**Symptom.** The marker got a position and the attempt expired. The message, a pacs.028 and `GET` were then pending for ever.

**Cause.** A marker without its attempt always meant pending.

**Fix.** Once ledger time is past the message's deadline, an attempt without a position is dead, and the last rejection is the status.

**Cost.** One more read for a rejected message with a deadline.

**Test.** `TestResubmissionThatMissesItsDeadlineLeavesTheRejection`.
