# A signal did not end an index rebuild

- **Found by** a model tester, as a lead.
- **How it showed.** The rebuild ran to its end after the validator's context had ended.
- **Cause.** `ledger.Open` had no context.
- **Fix.** `Options.Context` ends the scan, the import and the replay. Every start is a crash recovery, so nothing is lost.
- **Cost.** None.
- **Tests.** `TestCanceledRebuildEndsAndLosesNothing`.
