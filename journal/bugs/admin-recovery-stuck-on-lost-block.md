# The recovery after lost disks waited forever for a lost block

Script: `admin-recovery-stuck-on-lost-block`, by a model tester.

**How it showed.** Three of four validators lost their disks, while the fourth had the quorums of the next block but not its batch. After the documented recovery, no block was ever certified.

**Cause.** The survivor's lock and commit quorum spread to the recovered validators, and named a block that nobody could serve.

**Fix.** After an operators' recovery, validators exchange what they hold, and abandon a block that nobody has. [lost-blocks.md](../decisions/lost-blocks.md) has the rule and its safety argument. The status explains the wait, and the log has the block's hash.

**Failed attempt.** The first version ignored only received commit quorums. An aggregator built the quorum again from resent votes, and waited another 18 s.

**Cost.** Such a recovery takes about 20 s more than one without a lost block. Outside a recovery no message is sent.

**Tests.** `TestRecoveryAbandonsOnlyLostBlocks` in the simulator, which also passed once on 800 scenarios, and `consensus/recovery_test.go` for each condition.
