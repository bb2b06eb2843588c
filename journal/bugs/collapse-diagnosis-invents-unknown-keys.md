# After a restart, the diagnosis blames keys that nobody rotated

Script: `collapse-diagnosis-invents-unknown-keys`, by a model tester.

**How it showed.** In a halt, a validator that had just started named unknown transport keys: 151 of them among 1,987 validators.

**Cause.** Handshakes that arrived before the first `SetPeers` were recorded as unknown, and nothing removed the record.

**Fix.** Each `SetPeers` clears it, which also covers a rotation that catch-up brings. A key that is still unknown returns with its next handshake. It costs nothing.

**Test.** `TestHandshakeThatPrecedesItsPeerEntryIsNoUnknownKey`.
