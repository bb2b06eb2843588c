# An archive kept the history that a fork abandoned

Scripts: `storage-abandoned-history-in-archive`.

- **Found by** a model tester.
- **How it showed.** After the fork procedure, a statement had status 200 and omitted a settled transfer.
- **Cause.** Any object that opened under the firm's key counted as present, and postings have no hash.
- **Fix.** The check of a segment compares its last header with the block table, and so does a search of an unchecked object. For summaries, see [forked siblings](storage-forked-sibling-replaces-segments.md).
- **Cost.** One more read for each check, and up to two for each unchecked object of a search.
- **Tests.** `TestObjectsOfAnAbandonedHistoryAreNeverReadAndAreReplaced`.
