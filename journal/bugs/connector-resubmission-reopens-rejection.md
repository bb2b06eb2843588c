# A resubmission reopened other rejections

Found by a model tester. Script: `connector-resubmission-reopens-rejection`.

**Symptom.** With `?resubmission=1`, the message's transactions that had `RJCT` without a position became `PDNG` for ever.

**Cause.** `resolveResubmission` answered for every transaction without a position, before its refusal was considered.

**Fix.** A refusal comes first.

**Cost.** None.

**Test.** `TestResubmissionKeepsTheRefusalsOfItsMessage`.
