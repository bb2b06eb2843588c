# After a rollback and a second upgrade, statements omitted settled transfers

- **Found by** a model tester.
- **How it showed.** A validator synced during an archive outage, ran 6024621, and was upgraded again. Statements of its earlier blocks had status 200 and no entries.
- **Cause.** 6024621 ignores `index/retained`, and drops the first runs of postings. A start probed only an entry row, which remains if the file system cannot punch holes.
- **Fix.** A start also requires that no retained transfer or movement precedes every run. Otherwise it rebuilds the index, as it does with holes.
- **What remains.** The entry table does not tell a proposal from another operation, so a loss of postings that are all proposals' is not noticed. Only the list of proposals is then short.
- **Test.** `TestRetainedBlocksWhosePostingsWereDroppedGiveNoWrongAnswer`.
