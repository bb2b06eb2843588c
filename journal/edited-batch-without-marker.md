# An edited batch of ec07d0b was paid twice without its record

A model tester saw it twice. ec07d0b leaves no marker, so only the feed shows what such a batch paid.

**Cause.** The search gave up silently after 20,000 movements, and the wait for rows in flight was a guess.

**Fix.** If any row of the file has a position and neither a marker nor the record covers it, the search reads the firm's whole feed, or refuses the file beyond 2,000,000 other movements. The file also needs `--earlier-run-ended`. Later markers remember that an unmarked run came first.

**Still open:** without the record, a file in which no row is unchanged, or whose rows are all still in flight, looks exactly like a new batch. Ruling it out would need a search of all history and a wait before every first run, and refusing would refuse every new batch. Recent movements are still searched.

**Cost.** Resuming such a batch without its record reads the feed and waits for one expiry.

**Tests.** `TestEditedRowOfAnUnmarkedBatchIsFoundBehindManyPayments`. `TestUnmarkedBatchWhoseEveryRowIsEditedIsNotPaidAgain` is expected to fail.
