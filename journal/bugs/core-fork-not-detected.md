# A fork is not reported, or stops the intact validator

Scripts: `core-fork-not-detected`, `core-fork-crash-loop` and `consensus-longer-fork-halts-unreported`, by model testers.

**How it showed.** With two validators on the smaller side of a fork, neither reported it. One that did report it exited every 11 s once the other side had a checkpoint far ahead.
If the smaller side had the longer history, nobody reported the fork.

**Cause.** The search asked the peer that catch-up prefers, and catch-up avoids every peer that served another history. The checkpoint search did not consider a fork, and the import treats a mismatch as a storage error.
And the 32 attempts that showed a block to be missing took longer than the search's timeout.

**Fix.** Each search asks one named peer once for each height, drawn by stake: one in each 5 s of a stall, and eight after a block with another parent. The same eight are asked before a checkpoint is imported. If the
stored blocks still await their replay, no certificate can be checked, so the majority of those peers sends the validator to the replay, after which it has the proof.

**Cost.** Eight block requests, and at most 5 s, before an import. A validator that meets the checkpoint before it has found the fork opens its data directory once more.

**Test.** `TestIntactValidatorsReportAForkAndImportNoCheckpoint`.
