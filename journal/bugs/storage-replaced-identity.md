# Another `identity` hid settled transfers

Scripts: `storage-replaced-identity`.

- **Found by** a model tester.
- **How it showed.** With the file from an older backup, a settled transfer was `not_found`, and balances were those of genesis.
- **Cause.** The index is keyed by the secret, and nothing compared the two.
- **Fix.** The start looks up the first and last IDs of the key table, and rebuilds the index if one is not found. That needs no new field, so it covers released directories.
- **Cost.** Eight lookups at each start.
- **Tests.** `TestIndexOfAnotherIdentityIsRebuilt`.
