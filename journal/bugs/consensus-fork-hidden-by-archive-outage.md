# An archive outage hides a fork, and the intact validator exits

Script: `consensus-fork-hidden-by-archive-outage`, by a model tester.

**How it showed.** The other side of a fork had archived the intact validator's head height, and its archives were down. The validator reported no fork, began to import their checkpoint, and exited after each start.

**Cause.** With no block to compare, the import began, and its mismatch counted as a storage error. The import cannot be refused then: an honest validator needs it during such an outage (storage-archive-outage-blocks-catch-up.md).

**Fix.** A mismatch that the rebuilds of the index have not removed is `ledger.ErrOtherHistory`. The validator keeps running, imports nothing more, and reports a fork at or below its stored height. The proof follows once a peer serves a block.

**Cost.** Each start in this state can still rebuild the index twice, because only that rules out damage.

**Test.** `TestForkIsReportedWhileTheOtherSideServesNoBlockToCompare`.
