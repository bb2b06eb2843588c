# `firm` and `governance` commands exited with 1 for an unknown outcome

- **Found by** a model's reading.
- **How it showed.** An interrupted `firm close-accounts` whose operation settled had the exit status of invalid input.
- **Cause.** `sendNumberedOperation` returned plain errors.
- **Fix.** The status is 5, as for a transfer: for an unknown outcome, an outcome that cannot be written, and with `--id` for an expiry or refusal that an earlier run's submission can contradict.
- **Cost.** A script that expects exactly 1 must accept 5.
- **Tests.** `TestClosingContinuesWithThePrintedID`, `TestRefusedOperationWithAnIDMayHaveSettledEarlier`.

A model tester then found that the advised rerun exited with 1 if a read before the submission failed (`files-operation-retry-exits-1`). With `--id`, every operation's command now exits with 5 for a failed read.
After a settled rotation of the access key, that rerun gets `unauthenticated` with the old key, and the first result with the new one. The error now says to pass a current `--access-key`. Test: `TestFailedReadOfARepeatedOperationLeavesItsOutcomeUnknown`.

A model tester then found that the rerun of an activation exited with 1 during a halt, for too little ready stake, while the first run's operation was pending and later settled (`files-activation-retry-exits-1`).
With an `--id` that has no result, `governance submit` now exits with 5 if its check of readiness or approvals fails. The cost is that a first run with its own `--id` gets 5 for those too. Test: `TestProposalThatTheLedgersStateRefusesMayBePendingUnderItsID`.

That fix made the rerun exit with 5 for ever if the ID was never sent and another firm had applied the proposal (`files-proposal-retry-never-ends`, by a model tester). The command now reads the registry and then the ID,
and exits with 1 if the ID is absent although the proposal's sequence number is used or it has expired. Test: `TestProposalThatCanNoLongerApplyIsNotPendingUnderItsID`.

The same tester found that a rerun with a further approval exited with 1 and `id_conflict` if the first operation settled while it waited (`files-proposal-retry-conflicts`). It looked for the applied proposal only before it sent,
and now does so after a conflict too. Test: `TestProposalThatAnEarlierRunAppliesDuringItsRetryIsSettled`.
