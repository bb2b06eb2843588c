# A resubmission during a search counted as a second payment

Found by a model tester.

**Symptom.** At times a pacs.028 by `TxId` got `CH21`, although one payment matched.

**Cause.** The lookup by key found the rejected attempt. The resubmission then got its position, and the index found that. Matches were merged by their latest attempts, which differed.

**Fix.** They are merged by their first attempts, and the one with the most attempts is kept.

**Cost.** None.

**Test.** `TestResubmissionDuringASearchIsNoSecondPayment`.
