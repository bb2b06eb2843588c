# The status omits the lost beacon key after a restart

Scripts: `core-restart-hides-beacon-key` and `upgrade-status-omits-lost-beacon-key-after-restart`, by model testers.

**How it showed.** On a ledger that lost shares had halted, a restarted validator's `dovetail status` lacked the hash that `abandon-beacon-key` needs.

**Cause.** `describeBeaconKey` waited until the validator might show its head, which needs the next block.

**Fix.** It waits for the status replies of a quorum, which show that no peer is ahead. It costs nothing.

**Test.** `TestRestartKeepsTheSeedAndTheNameOfALostBeaconKey`.
