# The documented retry of a refused transfer never ended

- **Found by** a model tester, in `files-send-retry-never-ends`.
- **How it showed.** After one lost response, every `Send` of a transfer to an unknown account returned `ErrOutcomeUnknown`, for as long as the program repeated it with a timeout below `Config.Expiry`.
- **Cause.** No refusal is final while a copy may be held, so only the expiry can decide. Each call signed a later one.
- **Fix.** Once a validator has refused the retry of an unknown ID, further calls keep its latest expiry, and end with `expired`. That covers returns and operations. Asking for a certified rejection instead would not cover a revoked key.
- **Cost.** Such a retry has its own transaction. If the cause is corrected after that expiry, one call returns `expired`, and the next one pays.
- **Test.** `TestRetriesOfARefusedTransferEndWithItsExpiry`.
