# A bad cursor never got its final answer with long rounds

- **Found by** a model's reading.
- **Symptom.** With rounds of 5 s or more, a cursor beyond the ledger's end got the retryable `behind_min_height` for ever.
- **Cause.** `unknown_cursor` needs two blocks after the request, which waits 5 s.
- **Fix.** A wait that times out records the cursor's arrival for its caller, and that caller's retry counts from there. The retry still waits its 5 s first, so a validator that is only slightly behind catches up.
  A longer wait was rejected: two rounds can exceed every client's timeout.
- **Cost.** Up to 256 cursors in memory for each firm.
- **Test.** `TestRetryOfABadCursorIsRefusedForGoodWithLongRounds`.
