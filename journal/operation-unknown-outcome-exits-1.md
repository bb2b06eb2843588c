# `firm` and `governance` commands exited with 1 for an unknown outcome

- **Found by** a model's reading.
- **How it showed.** An interrupted `firm close-accounts` whose operation settled had the exit status of invalid input.
- **Cause.** `sendNumberedOperation` returned plain errors.
- **Fix.** The status is 5, as for a transfer: for an unknown outcome, an outcome that cannot be written, and with `--id` for an expiry or refusal that an earlier run's submission can contradict.
- **Cost.** A script that expects exactly 1 must accept 5.
- **Tests.** `TestClosingContinuesWithThePrintedID`, `TestRefusedOperationWithAnIDMayHaveSettledEarlier`.
