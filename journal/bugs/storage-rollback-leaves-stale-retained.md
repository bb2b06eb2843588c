# After a rollback and a second upgrade, statements omitted settled transfers

- **Found by** a model tester.
- **How it showed.** A validator synced during an archive outage, ran 6024621, and was upgraded again. Statements of its earlier blocks had status 200 and no entries.
- **Cause.** 6024621 ignores `index/retained`, and drops the first runs of postings. A start probed only an entry row, which remains if the file system cannot punch holes.
- **Fix.** A start also requires that no retained transfer, movement or proposal precedes every run. Otherwise it rebuilds the index, as it does with holes.
  A first fix missed a loss of only proposals' postings, because the entry table does not tell a proposal from another operation. The operation is now read from the log.
- **No gap is possible** between runs: a drop removes the oldest ones, and a merge takes consecutive ones.
- **Cost.** A retained operation that precedes every posting and that the log lacks rebuilds the index needlessly.
- **Tests.** `TestRetainedBlocksWhosePostingsWereDroppedGiveNoWrongAnswer`, `TestRetainedProposalWhosePostingWasDroppedIsStillListed`.
