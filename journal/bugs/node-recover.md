# `node recover` authorized votes at any height

- **Found by** a model's reading of the documents and the journal.
- **How it showed.** A validator that did not yet know its peers' height showed no lag, and the command authorized it below a settled transfer. An end-to-end test had been given a retry loop for this.
- **Cause.** The comparison of heights was left to the operator, after the authorization.
- **Fix.** `--min-height` is required, and a lower disk is refused before anything is written. The procedure waits for that block itself.
- **Cost.** Scripts need the flag.
- **Tests.** `TestLedgerHaltedByEmptyDisksSaysWhyAndResumesAfterRecovery`, with its single attempt restored.
