# An edited batch of ec07d0b was paid twice without its record

A model tester saw it twice. ec07d0b leaves no marker, so only the ledger's history shows what such a batch paid.

**Cause.** The search gave up silently after 20,000 movements, and the wait for rows in flight was a guess.

**Fix.** If any row of the file has a position and neither a marker nor the record covers it, the search reads the firm's whole feed, or refuses the file beyond 2,000,000 other movements. The file also needs `--earlier-run-ended`. Later markers remember that an unmarked run came first.

If no row has a position, the file looks like a new batch, and every first run searches. A model's reading found three faults in that search. It read statements from genesis, so a busy account's recent payments were beyond its limit. It had no time limit: 43 s for 600 archived blocks at 150 ms. And it gave up silently. It now reads from the head backward: the firm's feed, and then the debit accounts' statements. It ends 5 s after it leaves the recent feed, or after 15 s in all, and prints the height from which it is complete. History that the validators report as unavailable refuses the file, and `--new-rows` is the remedy.

**Tried: confining the search by protocol version.** ec07d0b's validator supports only versions 1 and 2, but its command is an ordinary client. On a network whose genesis has version 3, it paid a batch with the public genesis file and with the members' one. Its transactions have the format of every other client, and its IDs are version 4 UUIDs like any UETR. So no genesis, version or format excludes it, and no validator can refuse it without refusing programs that must keep working. A firm's first marker excludes nothing either, because another machine may still run it.

**Still open** (`unmarked-batch-fully-edited`), without the record and without an unchanged row that has a position:

- The earlier rows are all in flight. No fix is possible: until one arrives, the ledger and the machine are in the same state as for a new batch, so whatever refuses this file refuses every first run. A wait does not help, because nothing limits when a suspended ec07d0b signs.
- The payment is beyond the search. An ID is a digest of the name and the row, so testing a name takes one digest for each past debit, and no index or summary can replace that. At the API's 100,000 movements a second, that is minutes for each day of a large firm, before every first run. Refusing after a limit would refuse every new batch of such a firm. An archive that stays silent for the whole 5 s counts as such a limit.

**Cost.** Resuming such a batch without its record reads the feed and waits for one expiry. The first run of a file without an `id` column takes up to 5 s more, or 15 s if recent blocks are archived, and needs `--new-rows` while history that it reaches is unavailable. In a slow archive, the time limit reaches less far than the limits on movements did.

**Why the time limit stays.** A model reviewer advised removing it, or requiring `--new-rows` when it ends the search. Without it, a moderately busy account's archived statement delays every first run by up to an hour, by calculation. With the flag, every new batch of such a firm is refused. Neither closes the bug, which the limits on movements keep open.

**Tests.** `TestEditedRowOfAnUnmarkedBatchIsFoundBehindManyPayments`, `TestUnmarkedBatchWhoseEveryRowIsEditedIsNotPaidAgain`, `TestOldRetryOfAnUnmarkedBatchIsFound`, `TestSearchOfSlowHistoryStartsAtTheHeadAndEndsInTime`, `TestIncompleteStatementIsSearchedAndANewBatchNeedsConfirmation`. `TestUnmarkedBatchInFlightIsNotPaidAgain` and `TestUnmarkedBatchBeyondTheSearchIsNotPaidAgain` are expected to fail.
