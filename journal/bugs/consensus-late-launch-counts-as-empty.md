# A validator that started late at the launch counted as empty

Script: `consensus-late-launch-counts-as-empty`, by a model tester. Commit 6024621 passes it; d4fadea introduced it.

**How it showed.** Three of four validators launched the network and one failed. The fourth, initialized before the launch, then started and did not vote, so the ledger stayed halted.

**Cause.** Its directories equal those of a host that lost its votes and ran `node init` again on the launch day. That host must not vote.

**Fix.** Only the time of the `init` differs, so the marker's modification time is compared with the timestamp of block 1. A copy of the marker is later, which is the safe side.

**What remains.** A rebuilt host whose clock is slow by more than the time since block 1 counts as an old disk, as every such host did in 6024621. `node init` refuses a clock that is not set, because
the launch date is then too far ahead. A validator that first starts so late that it loads a checkpoint still counts as empty.

**Tests.** `TestValidatorThatStartsAfterTheLaunchCompletesAQuorum` fails without the fix. `TestHostThatIsInitializedAfterTheLaunchCountsAsEmpty` is unchanged.
