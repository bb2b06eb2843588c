# A flood through a validator delays that validator's own firm

- **Found by** a model tester, on real processes.
- **Symptom.** While a large firm filled the blocks through a small firm's validator, the small firm's single transfers waited 27 s.
- **Cause.** A batch was charged to its sender, whoever had signed it, and one sender's batches were listed in arrival order.
- **Fix.** [Classes](../decisions/traffic-classes.md): the own firm's transfers get batches of their own, a limit of their own, and 90% of the firm's part of a block. They now take 2 s.
- **Tests.** Those of [the revocation](limit-flood-delays-revocation.md), and "fair share" in `TestRandomScenariosAtLimits`.
- **Cost.** Such a sender cuts up to one more small batch in each fill time.
