# A fork is reported far above its first height

Script: `consensus-fork-height-too-high`, by a model tester.

**How it showed.** A validator of the other side had replaced the segments of a shared archive. The fork was reported at height 243 instead of 6, so members would have missed transfers when they reconciled.

**Cause.** The bisection ended at the first local block that was unreadable, and its result was stated as exact.

**Fix.** It compares the hashes of the block table, which stay local. The proof is of the lowest height at which the local block was readable. While the parents differ, the diagnosis says "or below".

**Cost.** `fork.height` can be lower than the heights of `fork.local` and `fork.other`.

**Test.** `TestForkHeightIsExactIfTheLocalBlocksAreUnreadable`.
