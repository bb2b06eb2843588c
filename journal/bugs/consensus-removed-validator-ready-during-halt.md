# A removed validator is ready during a later halt

Script: `consensus-removed-validator-ready-during-halt`, by a model tester. It was a regression from the fix in consensus-replaced-peers-strand-validator.md.

**How it showed.** A validator was cut off and removed. When the ledger later halted, it became ready, and showed old balances with a stale mark.

**Cause.** The stalled validators gave its key a session and answered its pings, so it counted their stake as reachable.

**Fix.** A key that the head has removed gets no session. A retired key is in the index, which the transport cannot read, so the node ends its first session within about a second and refuses it from then on.
Any other unknown key is newer than the head, so its holder misses no block of this validator.

**Cost.** A process that has only retired keys, and missed its own rotation, can count each stalled peer as reachable once, for about 3 s.

**Test.** `TestRemovedValidatorIsNotReadyDuringALaterHalt`.

**A second path**, found by a model's reading. Validators that lack history connect to those that have left. If they held a third of stake, one that had missed its removal counted them as reachable, and answered as current.
They now send it a fetch-only notice with each new session and every second, and it does not count their stake. This is a new control message, which 6024621 ignores, so a removed validator on that release still counts them.
The notice follows the handshake, and the test caught that window in 5 of 20 runs. So a stalled validator now counts as current only 2 s after its sessions return.
Tests: `TestRemovedValidatorIsNotReadyWhilePeersAskItForHistory`, and `TestStalledValidatorWaitsForFetchOnlyNoticesBeforeItIsCurrent` for the delay, without which it fails in 20 of 20 runs.
