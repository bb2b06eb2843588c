# Another firm's decision stopped the clients of release 0.4

This covers `manual-pending-interval-stops-old-payments`, `manual-old-feed-stops-at-instant-payment` and `manual-old-commands-fail-after-activation`, which a model tester found.

**Symptom.** The manual said that clients need no change. Those of 0.4 could not pay a file while a new round interval was pending, stopped their feed at the first `post`, and could neither return a payment nor rotate a key under version 5.

**Cause.** Their decoders refuse an unknown action type, transfer kind or version, and the upgrade steps named only validators, connectors and verifiers.

**Fix.** Release 0.4 cannot change, so every program is now upgraded before an activation, which precedes all three triggers. This release's clients accept an unknown type in `pending_changes`, so a later kind of change stops no payment.

**Rejected.** Sending a `post` as a plain transfer would give the payer's reader the wrong ID. Accepting an unknown transfer kind or result would let the connector report a status that it does not understand, which is worse than a feed that waits for an upgrade.

**Tests.** `TestRegistryDecodesWithAPendingChangeOfALaterRelease`. `TestCommandsOfBothReleasesWorkThroughGovernanceAndAnActivation` runs the previous release's commands at each stage.
