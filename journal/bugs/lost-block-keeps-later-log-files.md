# A block that every firm had lost kept later ones from being freed

- **Found by** the author of [an earlier fix](storage-lost-block-holds-up-others.md), who left it open.
- **How it showed.** Later segments were archived, but the log kept all of them, so the disk grew as if there were no archive.
- **Cause.** The log was freed only up to the first record of an unchecked block.
- **Fix.** A release also removes each later file that has no record of an unchecked block, or of one above the floor. Reads of checked blocks already went to the archive.
- **Not fixed.** The entry rows, the postings and the change log are still freed only from their start, because their readers tell freed data from damage by one position. By the manual's sizes they are about a quarter of the growth at 500 bytes a transfer.
- **Test.** `TestBlockThatNoPeerHasKeepsOnlyItsSegmentInTheLog`.
