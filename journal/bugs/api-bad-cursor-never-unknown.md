# A bad cursor never got its final answer with long rounds

- **Found by** a model's reading.
- **Symptom.** With rounds of 5 s or more, a cursor beyond the ledger's end got the retryable `behind_min_height` for ever.
- **Cause.** `unknown_cursor` needs two blocks after the request, which waits 5 s.
- **Fix.** A wait that times out records the cursor's arrival for its caller, and that caller's retry counts from there. The retry still waits its 5 s first, so a validator that is only slightly behind catches up.
  A longer wait was rejected: two rounds can exceed every client's timeout.
- **Cost.** Up to 256 cursors in memory for each firm.
- **Test.** `TestRetryOfABadCursorIsRefusedForGoodWithLongRounds`.

## The final answer alternated with the retryable one

- **Found by** a model tester, as a lead. It showed in a unit test. Four real validators gave one 503 and then ten times 422.
- **Cause.** Each retry needed this validator's vote in the head's certificate, which has only a quorum's. A refusal within the first wait also recorded no arrival.
- **Fix.** A refusal is recorded for its caller, whose retries need no further vote. A validator that has fallen behind still answers `behind_min_height`.
- **Test.** `TestRefusedCursorStaysRefused`.
