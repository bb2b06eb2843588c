# An archive outage kept a returning validator out

- **Found by** a model tester.
- **How it showed.** With `local_blocks` 16, a validator was down for 250 blocks, and returned while its peers' archives were down. The ledger needed it, and stayed halted until an archive returned.
- **Cause.** Its next block was only in the archives, and the checkpoint was too near to be worth a download.
- **Fix.** After 20 s without a block, any certified checkpoint above the head is loaded. No floor passes the certified checkpoint, and the log now keeps the record of the block at the floor, so peers need no archive for the rest. A first attempt failed, because catch-up forgets peers' heights once they do not serve the next block.
- **Cost.** A validator that is over 64 blocks behind and stalls for another reason may sync where catch-up would have done, and then fetches the skipped blocks.
- **Tests.** `TestValidatorLoadsANearCheckpointIfNoPeerServesItsNextBlock`, `TestBlockOfTheCertifiedCheckpointIsServedWhileTheArchiveIsDown`.
