# A wrong index value with a valid checksum is served

- **Found by** a model's reading of the documents and the journal.
- **How it showed.** A balance is served wrong for up to 6 hours, and a lost ID was without bound.
- **Cause.** Only faulty memory or a bug writes such a value, and a read verifies only its checksum. Nothing compared old IDs.
- **Fix.** Partial. A scrub now looks up every ID, so both have a bound. The window remains: checkpoints commit to streams, and not to a tree, so a read has no proof to verify. Reading the account's last row too would
  not cover an archived account or an absent ID. Closing it needs an authenticated index, which is a new protocol version.
- **Cost.** 2,000 lookups a second during a pass.
- **Tests.** `TestScrubFindsAnIDThatTheIndexHasLost`. `TestWrongBalanceWithAValidChecksumIsNeverServed` is expected to fail.
