# The extension waits for a validator that cannot vote

Script: `consensus-extension-waits-for-stalled-validator`, by a model tester.

**How it showed.** One validator's `fsync` hung. Another had a slow disk, and then lost its packets for 10 s. With 69% of stake healthy again, no block came for 30 to 60 s.

**Cause.** The first validator answered probes from an old round, and any message counted as presence. So its stake seemed able to commit.

**Fix.** Only a message about the current or the previous round ends an absence.

**Cost.** A validator that has been two rounds behind for 30 s is not waited for until it has caught up.

**Test.** `TestExtensionDoesNotWaitForAValidatorInAnOldRound`.
