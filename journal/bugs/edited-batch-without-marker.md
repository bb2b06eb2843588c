# An edited batch of ec07d0b was paid twice without its record

A model tester saw it twice. ec07d0b leaves no marker, so only the ledger's history shows what such a batch paid.

**Cause.** The search gave up silently after 20,000 movements, and the wait for rows in flight was a guess.

**Fix.** If any row of the file has a position and neither a marker nor the record covers it, the search reads the firm's whole feed, or refuses the file beyond 2,000,000 other movements. The file also needs `--earlier-run-ended`. Later markers remember that an unmarked run came first.

If no row has a position, the file looks like a new batch, and every first run searches. A model's reading found that this search read statements from genesis, so a busy account's recent payments were beyond its limit, and that it gave up silently. It now reads from the head backward, and prints the height from which it is complete. It reads the firm's feed as far as 6024621 did, and then the debit accounts' statements, up to 200,000 movements in 2,000 blocks. It tries 4 attempts of each ID, as 6024621 did, and follows longer chains through recent rejections.

**Time limits were wrong.** 89af5e0 ended the search after 5 or 15 s, and then paid. A model tester showed that a stall of 16 s, or a healthy archive at 120 ms, paid a batch twice that 6024621 refuses (`files-search-timeout-pays-again`). The limits are now counts, which depend only on the ledger and the file. A slow read takes longer. A read that fails after its retries ends the run with status 5. Only history that a validator reports as unavailable, while it answers for the head, can be skipped, with `--new-rows`.

**Tried: confining the search by protocol version.** ec07d0b's validator supports only versions 1 and 2, but its command is an ordinary client. On a network whose genesis has version 3, it paid a batch with the public genesis file and with the members' one. Its transactions have the format of every other client, and its IDs are version 4 UUIDs like any UETR. So no genesis, version or format excludes it, and no validator can refuse it without refusing programs that must keep working. A firm's first marker excludes nothing either, because another machine may still run it.

**What the search left open,** without the record and without an unchanged row that has a position:

- The earlier rows are all in flight. No fix is possible: until one arrives, the ledger and the machine are in the same state as for a new batch, so whatever refuses this file refuses every first run. A wait does not help, because nothing limits when a suspended ec07d0b signs.
- The payment is beyond the search. An ID is a digest of the name and the row, so testing a name takes one digest for each past debit, and no index or summary can replace that. At the API's 100,000 movements a second, that is minutes for each day of a large firm, before every first run. Refusing after a limit would refuse every new batch of such a firm.

**Cost of the search.** Resuming such a batch without its record reads the feed and waits for one expiry. The first run of a file without an `id` column has no bound on its time. With 1,936 archived blocks of one account in S3 at 20 ms and an empty cache, it took 16 s. The feed has no limit on blocks, as in 6024621, so a firm with sparse archived payments can wait longer. At protocol version 1, the list of rejections scans all firms' entries of the last 32,752 blocks. The run needs `--new-rows` while history that it reaches is unavailable.

## The search is replaced by a refusal

Since no search can close those two cases, it is deleted. On a network whose block 1 has version 1 or 2, a file without `id` that has no marker, record or certified row is refused until
`--unmarked-batches-closed` confirms that its batch is new. Its first marker keeps that declaration. A certified row still leads to a read of the whole feed, which is complete or refuses.

| Other option | Why not |
| --- | --- |
| Refuse on every network | Also covers the old command on a later network, but every new user's first file would be refused because of a release that the network never had |
| One declaration for each firm, in the ledger | Scripts need no new flag, but a person who later edits an old batch gets no refusal |
| Read the version from the genesis file | The public copy lacks it |

**Limit.** The command of ec07d0b is no longer supported, and nothing finds its batch on a network that began at version 3 or later. A first run reads one block, which may be archived; the flag skips that.
The code that let this release run beside ec07d0b went too: rows without a marker through its validator, single lookups, and the connector's `PDNG` in place of `RJCT` before version 3.

**Tests.** `TestUnmarkedBatchWhoseEveryRowIsEditedIsNotPaidAgain`, `TestFirstRunOnALaterNetworkNeedsNoHistory`, `TestEditedRowOfAnUnmarkedBatchIsFoundBehindManyPayments`.

## A short search returns

Release 0.4 found such a batch on a later network, and 0.5 paid it again. A model's comparison of their promises found that.

**Tried: refusing unless the network shows that 0.2 never paid on it.** No network shows that. The `transfer send` of ec07d0b, given the public genesis, paid a batch on new networks of versions 3, 4, 5 and 6. That rule would therefore refuse every firm's every new file without `id`.

**Fix.** A first run reads the firm's latest movements, in growing ranges of blocks, until one has over 20,000 or is archived. That covers the usual accident, a correction on the same day.
A failed read is reported and refuses nothing, because an outage of history must not stop every new file for an unsupported release.

**Cost.** About 13 requests and up to some 40,000 debits before a first run. **Test.** `TestRecentUnmarkedBatchIsFoundOnALaterNetwork`.

**Open.** A batch beyond that search, or still in flight (`TestOldUnmarkedBatchIsFoundOnALaterNetwork`, expected to fail).
A new batch name also pays a file again. That is how a firm repeats a payroll, and a name that differs only in its spelling is refused.
