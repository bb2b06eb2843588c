# A wrong index value with a valid checksum is served

- **Found by** a model's reading of the documents and the journal.
- **How it showed.** A balance is served wrong for up to 6 hours, and a lost ID was without bound.
- **Cause.** Only faulty memory or a bug writes such a value, and a read verifies only its checksum. Nothing compared old IDs.
- **Fix.** Partial. A scrub looks up every ID. A read now compares two records that were written separately, and a difference rebuilds the index:
  - A balance, with the row of the account's last posting. Without one above the floor, with the certified state, which a table of its pages makes searchable.
  - An entry's row, with the key that found it, the block table, the row before and the transfer's bytes. It must have a posting exactly if it settled.
- **A regression**, found by a model tester (`storage-rejected-defunding-rebuilds-index`). A rejected defunding of `F65534-N`, the key of the agent's list of rejections, seemed to have a movement, so each read of it
  rebuilt the index. No postings are now looked up under an impossible firm. Test: `TestRejectedDefundingOfAPostingKeyIsNoDivergence`.
- **Rejected.** A comparison with the block's certified hash of rows is exact, but needs all of its batches: 4 MB for each lookup at the peak load.
  A second ID index does not help either: the key is wrong before both are written, or else each `not_found`, which is every new payment's check, takes twice the reads. Comparing the found key with the
  hash that led to it could find a wrong key, but not a wrong hash, which is as likely. Neither was built.
- **What remains.** An absent record points to nothing, so proving `not_found` or a complete page takes a scan of all keys or an authenticated index, which is a new protocol version. Not compared at a read either: the
  reason of a rejection, the result of an operation or an agent's transfer, returned amounts, the rows in pages, and an idle account's balance while the floor is above the last state. Rows are compared with a checkpoint within minutes.
- **Cost.** In `BenchmarkRound`, three alternating runs: a balance takes 71 to 86 µs instead of 23 to 24, and an entry 60 to 75 µs instead of 45 to 51. The first read of an idle account after each state reads that
  state's table, at 6 bytes for each account. The scrub does 2,000 lookups a second.
- **Tests.** `TestWrongBalanceWithAValidChecksumIsNeverServed`, `TestWrongOutcomeWithAValidChecksumIsNeverServed`, `TestScrubFindsAnIDThatTheIndexHasLost`. `TestIDThatTheIndexHasLostIsNeverReportedAsUnused` is expected to fail.
- **A second validator confirms an expiry.** `expired` is the one absence that tells a firm that it may pay again. The Go client, and so the commands and the connector, now repeats the first such report at another of the firm's validators, unless all
  of those have failed. `GetTransfer` asks one too. That costs one request, and up to 250 ms. Test: `TestOneValidatorsWrongAbsenceNeverGivesExpired`.
  Confirming each `not_found` was rejected: it is never final, a resubmission of its ID pays nothing, and the connector would make twice the lookups and wait for a frozen standby in each.
