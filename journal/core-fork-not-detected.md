# A fork is not reported, or stops the intact validator

Scripts: `core-fork-not-detected` and `core-fork-crash-loop`, by a model tester.

**How it showed.** With two validators on the smaller side of a fork, neither reported it. One that did report it exited every 11 s once the other side had a checkpoint far ahead.

**Cause.** The search asked the peer that catch-up prefers, and catch-up avoids every peer that served another history. The checkpoint search did not consider a fork, and the import treats a mismatch as a storage error.

**Fix.** Each search asks one named peer, drawn by stake: one in each 5 s of a stall, and eight after a block with another parent. The same eight are asked before a checkpoint is imported. If the
stored blocks still await their replay, no certificate can be checked, so the majority of those peers sends the validator to the replay, after which it has the proof.

**Cost.** Eight block requests, and at most 5 s, before an import.

**Test.** `TestIntactValidatorsReportAForkAndImportNoCheckpoint`.
