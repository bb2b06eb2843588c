# A validator that missed the replacement of its peers cannot rejoin (open)

Script: `consensus-replaced-peers-strand-validator`, by a model tester.

**How it showed.** Two validators were replaced while a third was down. When the fourth failed, the third knew no running validator, and the ledger stayed halted with 77% of stake up.

**Cause.** The transport accepts only keys that the local head lists or that a listed key has endorsed. Nothing endorses an added validator's key.

**Not fixed.** It needs a new kind of endorsement, by the firm's key, and sessions that may only fetch blocks under an ID that the head does not list. That was not tried.
The diagnosis of a validator without a reachable quorum now counts handshakes under unknown keys from any address, and names `bootstrap_peers`. One entry ends the halt.

**Test.** `TestValidatorThatMissedTheReplacementOfItsPeersRejoins` requires the diagnosis and the remedy, and is expected to fail for the rejoining without it.
