# The recovery after lost disks waited forever for a lost block

Script: `admin-recovery-stuck-on-lost-block`, by a model tester.

**How it showed.** Three of four validators lost their disks, while the fourth had the quorums of the next block but not its batch. After the documented recovery, no block was ever certified.

**Cause.** The survivor's lock and commit quorum spread to the recovered validators, and named a block that nobody could serve.

**Not fixed.** Commit c6f355a9 let validators abandon a block that nobody holds, and was undone because it could fork the ledger. [lost-blocks.md](../decisions/lost-blocks.md) has that rule, the fork, and what to try next.
The manual has the steps that the tester found to resume the ledger.

**Test.** `TestRecoveryResumesALedgerWhoseNextBlockIsLost` is expected to fail.
