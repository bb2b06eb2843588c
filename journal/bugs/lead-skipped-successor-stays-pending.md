# `pending` for a transaction that is not queued

- **Found by** a model tester, on real processes.
- **Symptom.** For about a round after a block had skipped a successor, its retry was answered with `pending`, and never settled.
- **Cause.** The data plane dropped any submission that a recently certified batch had, although a block may give it no position.
- **Fix.** Only the ledger decides that: a transaction is dropped if all its IDs are used. Otherwise it passes admission and is queued.
- **Test.** `TestTransactionThatItsBlockSkippedIsQueuedAgain`.
- **Cost.** A batcher still drops its forward during that round, so the retry can take a deadline longer.
