# A wrong hash in the block table was reported as a fork

- **Found by** a model's reading, and reproduced with four validators in one process.
- **How it showed.** During a halt, a validator whose head had a wrong hash with a valid checksum, as after faulty memory, logged `the ledger has forked` with two equal hashes. Such a validator stops answering as current until its restart.
- **Cause.** The search compared a peer's block with the block table, and never the two blocks of its proof.
- **Fix.** `lowerFork` reports nothing for two equal blocks. The comparison of the index with a checkpoint finds the wrong row, as before.
- **Cost.** None.
- **Test.** `TestWrongHashInTheBlockTableIsNoFork`.
