# A sibling on the other side of a fork replaced checked segments

- **Found by** a model's reading, and reproduced with two ledgers in one process.
- **How it showed.** A statement had 10 of its 34 movements and a wrong closing balance. A summary that was built over one foreign segment omitted a movement.
- **Cause.** Postings have no hash. Only a search of an unchecked object compared its last header with the block table, possibly from the cache, and the build of a summary never did.
- **Fix.** That comparison precedes every search of an upload, once for each salt, and the scan of each child of a summary. A foreign object gives `unavailable`, and is rebuilt from peers.
  The summaries that end with a missing or damaged segment are emptied before its upload, as for a foreign one, since nothing shows their history.
- **What remains.** Each side replaces the other's segments while both run, because neither knows which history the members will choose. So the chosen blocks must survive at another firm.
  A summary has no header, and counts as being of the history of its last segment. A foreign one passes if that segment was replaced without emptying it: by 6024621, or during the summary's upload.
- **Cost.** The first search of a segment takes one more read, and that of a summary two. The build of a summary takes 16 or 32 more. The repair of every sixteenth segment rebuilds its summaries.
- **Tests.** `TestCheckedObjectsThatAForkedSiblingReplacesAreNeverRead`, `TestSummaryIsNotBuiltFromASegmentOfAForkedSibling`, `TestSummaryOfAForkedSiblingIsNotReadAfterItsLastSegmentWasLost`.
