# A repeated operation was refused although it had settled

A model tester found it. In `clients-repeated-operation-id-fails` and `clients-governance-retry-gets-id-conflict`, a command with its printed `--id` got `id_conflict`.

**Cause.** `governance submit` built its payload from the approvals that were valid at the time. `firm close-accounts` gave `--id` to its first operation, whichever had printed it.

**Fix.** With `--id`, `submit` first looks for that proposal under that ID in the governance history. The later operations of `close-accounts` have IDs that derive from the first, which is the one printed.

**Cost.** One lookup.

**Tests.** `TestRepeatedSubmissionReturnsItsFirstResult`, `TestClosingContinuesWithThePrintedID`.
