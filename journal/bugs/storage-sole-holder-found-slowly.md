# The sole holder of old blocks was found slowly among 2,000 validators

- **Found by** a model's reading, which suspected that a fetch of 32 attempts could miss it for ever.
- **How it showed.** In the simulation it was always found, since each pass draws new peers. With the most distant peer as the holder of 64 blocks of 40 batches, 8 seeds took 8 to 43 passes, 20 on average.
- **Cause.** Blocks, batches and rows each searched on their own, one refusal made a flow forget the holder, and each attempt took the nearer of two random peers.
- **Fix.** After four failed attempts, the fetch of an old block asks the last four peers that delivered such an object, and then single random peers. The same seeds take 2 to 23 passes, 11 on average, or 7 minutes without the archiver's pauses.
- **Cost.** Those four peers get more requests. The search is still random, so it has no fixed bound. A holder that one of the first four attempts finds is not remembered (3 of 40 seeds), which the test excludes.
- **Test.** `TestSoleHolderOfOldBlocksIsRememberedAmongManyPeers`.
