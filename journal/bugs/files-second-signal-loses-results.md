# A second signal left a file run's results empty

- **Found by** a model tester.
- **How it showed.** An interrupted run waits for proofs for up to 5 s. A second SIGINT or SIGTERM meanwhile killed it, with settled rows and an empty results file.
- **Cause.** `cli.Execute` restores the default effect of both signals after the first.
- **Fix.** While a run sends rows and writes results, the second signal only ends the wait for proofs. Rows without one have `run` `unknown`.
- **Cost.** A run that is blocked otherwise, as on its output, needs a third signal.
- **Tests.** `TestSecondSignalDuringTheWaitForProofsKeepsTheResults`, `TestSecondSignalEndsTheWaitForProofs`, `TestLaterSignalEndsARunThatIsBlockedOnItsOutput`, `TestProofCancellationLeavesTheRunOfASettledRowUnknown`.
