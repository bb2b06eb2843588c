# An edited batch of ec07d0b was paid twice without its record

A model tester saw it twice. ec07d0b leaves no marker, so only the ledger's history shows what such a batch paid.

**Cause.** The search gave up silently after 20,000 movements, and the wait for rows in flight was a guess.

**Fix.** If any row of the file has a position and neither a marker nor the record covers it, the search reads the firm's whole feed, or refuses the file beyond 2,000,000 other movements. The file also needs `--earlier-run-ended`. Later markers remember that an unmarked run came first.

If no row has a position, the file looks like a new batch. After the firm's recent movements, its first run now reads the statements of its debit accounts from genesis: 200,000 movements in all, of up to 64 accounts. A firm's other accounts no longer hide the payment.

**Still open** (`unmarked-batch-fully-edited`), without the record and without an unchanged row that has a position:

- The earlier rows are all in flight. No fix is possible: until one arrives, the ledger and the machine are in the same state as for a new batch, so whatever refuses this file refuses every first run. A wait does not help, because nothing limits when a suspended ec07d0b signs.
- The payment is beyond both limits, its history is unavailable, or it is not recent and the edit changed every debit account. A complete search reads the firm's whole history before every first run: at the API's 100,000 movements a second, that is minutes for each day of a large firm. Refusing above a limit would refuse every new batch of such a firm. A cache would have to hold every debit, because an ID does not show its batch name.

**Cost.** Resuming such a batch without its record reads the feed and waits for one expiry. The first run of a file without an `id` column reads up to 200,000 more movements and as many rejections, which the API's pacing makes about 2 s each; that was not timed.

**Tests.** `TestEditedRowOfAnUnmarkedBatchIsFoundBehindManyPayments`, `TestUnmarkedBatchWhoseEveryRowIsEditedIsNotPaidAgain`, `TestOldRetryOfAnUnmarkedBatchIsFound`. `TestUnmarkedBatchInFlightIsNotPaidAgain` is expected to fail.
