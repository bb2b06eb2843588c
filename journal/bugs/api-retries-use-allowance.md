# Retries used the allowance, and `pending` described other bytes

Script: `api-retries-use-allowance`. A model tester found it. The promise check found the second bug, and 9ef4d04 relaxed its `retry` rule instead of fixing it.

**Symptom.** A firm with 1,005 positions and a burst of 5,000 was `rate_limited`. Without capacity, a transfer that was signed again with a later expiry was
`pending`, although only the earlier bytes were queued, and those then expired.

**Cause.** The pool projected every entry of an accepted transaction onto the allowance, and only the refill lowered that. The API answered `pending` from the IDs alone.

**Fix.** The pool charges only IDs that are neither used nor pending, and after each block lowers the projection to the ledger's use plus what is still pending.
The API passes a retry of pending IDs to the pool, which queues it without capacity, up to 256 KiB for each firm. So `pending` means these bytes, and the `retry` rule is as it was.
Refusing every such retry would have been simpler, but a queued transfer's retry is promised its status.

**Cost.** One more lookup of each submitted ID, one pass over the accepted transactions for each block, and a signature check for a pending retry during overload.

**Tests.** `mempool/admission_test.go`, `TestPendingMeansThatTheseBytesAreQueued`.
