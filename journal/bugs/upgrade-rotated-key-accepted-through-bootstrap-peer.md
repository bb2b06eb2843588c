# A bootstrap entry kept a retired transport key valid

Script: `upgrade-rotated-key-accepted-through-bootstrap-peer`. A model tester found it.

**Symptom.** A process with only a validator's retired key downloaded later blocks from a validator whose `bootstrap_peers` named that key.

**Cause.** `listPeers` added an entry's key to those of the registry for ever. The registry alone cannot tell a key of a later block, which an empty disk needs, from an old one.

**Fix.** The ID index already has every retired key. `listBootstrapPeers` looks each entry's key up there, and uses the registry's key in place of a retired one.
The entry's address still applies. A validator that has not applied the rotation accepts the old key, and has no later block to show.

**Cost.** One index lookup for each entry when the registry changes.

**Test.** `TestBootstrapEntryDoesNotAdmitARetiredKey`.
