# A validator that starts late at the launch counts as empty (open)

Script: `consensus-late-launch-counts-as-empty`, by a model tester. Commit 6024621 passes it; d4fadea introduced it.

**How it showed.** Three of four validators launched the network and one failed. The fourth, initialized before the launch, then started and did not vote, so the ledger stayed halted.

**Cause.** Its directories equal those of a host that lost its votes and ran `node init` again on the launch day. That host must not vote.

**Not fixed.** Only the time of the `init` differs, and only the host's own clock can record it. A rebuilt host whose clock is not set yet would pass that check, and could vote twice. Undoing d4fadea has the same risk with
any clock. A halt that `node recover` ends is the smaller harm.

**Test.** `TestValidatorThatStartsAfterTheLaunchCompletesAQuorum` is expected to fail, and requires that the recovery ends the halt.
