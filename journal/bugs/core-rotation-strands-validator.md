# A validator that missed a rotation cannot rejoin

Script: `core-rotation-strands-validator`, by a model tester.

**How it showed.** Two validators rotated their keys and deleted the old ones while a third was down. When the fourth failed, the third could not connect to either, and the ledger stayed halted.

**Cause.** The transport accepts only keys that the local head lists, and the new keys were in the blocks that it needed to fetch.

| Option | Why not |
| --- | --- |
| Keep the old transport key | The operator deleted it on purpose, and it decrypts beacon shares |
| Sessions with unknown keys, only for fetches | Every handler trusts the sender's ID |
| The chain of certified snapshots in the handshake | It takes hundreds of datagrams |

**Fix.** `keys validator` has each old key set sign the new one. Repeated initiations carry those endorsements, under the new transport key's MAC, so nobody can claim another's key. A validator without recent
blocks accepts the key while its head lists the endorser as that validator's latest key, which could act as the validator anyway. If the old keys were lost, the diagnosis names the keys and `bootstrap_peers`.

**Cost.** A new kind of key file and of handshake packet, which 6024621 ignores. A stranger can cause 200 key agreements a second, and with a flood can delay introductions. Rotations that 6024621 prepared have no endorsement; consensus-replaced-peers-strand-validator.md covers those.

**Tests.** `TestValidatorThatMissedTwoRotationsRejoins`, `TestEndorsementsLeadBackThroughDeletedKeySets`.
