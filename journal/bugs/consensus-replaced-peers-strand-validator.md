# A validator that missed the replacement of its peers cannot rejoin

Script: `consensus-replaced-peers-strand-validator`, by a model tester.

**How it showed.** Two validators were replaced while a third was down. When the fourth failed, the third knew no running validator, and the ledger stayed halted with 77% of stake up.

**Cause.** The transport accepts only keys that the local head lists or that a listed key has endorsed. Nothing endorses an added validator's key.

| Option | Why not |
| --- | --- |
| An endorsement by the firm's key | It does not cover a new firm, a rotated firm key, or validators that 6024621 added |
| Fetching blocks and checkpoints from unknown keys | Requests would show them batch hashes, and they would share the congestion window and the pipeline |

**Fix.** A validator without recent blocks gives up to 8 unknown keys a session. A second fetcher, which serves nothing, asks them only for the handoffs and snapshots that checkpoint sync already verifies.
The validators of a certified later snapshot become ordinary peers until the head reaches it. The head would list the same keys at that height, so no new party is trusted. No message changes, so the senders can run 6024621.
This also covers rotations without an endorsement: those that 6024621 prepared, and those after lost keys.
Removed and retired keys are refused; see consensus-removed-validator-ready-during-halt.md.

**The promise that unregistered peers get no reply** cannot hold beside the promise to resume. To a validator that lacks the blocks, a peer that they registered looks like a stranger, and
a proof of the registration, a chain of snapshots, needs many datagrams with retransmission. So the promise now excludes a validator without recent blocks, and covers all of the ledger's data as before.

**Cost.** While a validator is stalled, anyone who knows the genesis hash and its transport key gets a handshake and pongs from it, and learns its release and epoch. Such senders share the limit of 200 MAC checks a second with introductions,
hold at most 8 MiB of fragments, and can cause one certificate check for each request that they get. A flood of them delays the rejoining, because slots go to whoever comes next; a firewall or `bootstrap_peers` ends that.

**Tests.** `TestValidatorThatMissedTheReplacementOfItsPeersRejoins`, `TestValidatorThatMissedRotationsWithoutEndorsementsRejoins`, `TestUnlistedPeerUsesOnlyItsOwnFetchHandler`, `TestUnlistedPeersAreBoundedAndTakeTurns`,
`TestListedPeerLeavesASessionUnderItsUnlistedKey`.
