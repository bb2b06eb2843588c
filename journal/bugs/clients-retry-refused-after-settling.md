# The retry of an unknown outcome was refused after it had settled

A model tester found it. In `clients-retry-refused-after-settling`, a call timed out, its shared transaction settled, and the retry was `refused` while the validator was down.

**Cause.** The client forgot an ID once it had a position, even if no caller had received that. It also forgot IDs 10 minutes after their expiry by the wall clock, and `SendReturn` gave a plain error if the retry could not read its proof.

**Fix.** An ID for which a call returned `ErrOutcomeUnknown` is kept until a call or lookup returns its result. Until then no failure to send or sign is definite. Other accepted IDs are pruned only once ledger time is past their expiry.

**Cost.** About 100 bytes for each unknown outcome that the program never resolves.

**Tests.** `TestRetryIsNotRefusedAfterASharedTransactionSettled`, `TestUnknownOutcomeSurvivesPruning`, `TestReturnWithAnUnknownOutcomeStaysUnknownWithoutItsProof`.
