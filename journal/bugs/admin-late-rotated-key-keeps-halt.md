# A rotated key that arrives after its boundary does not end the halt

Script: `admin-late-rotated-key-keeps-halt`, by a model tester.

**How it showed.** An operator copied a needed validator's new key file to its host after the boundary. The validator connected, but never voted until a restart.

**Cause.** Only the transport got reloaded keys. Membership and consensus load an epoch's keys once.

**Fix.** A stalled node that is no validator, and now has the keys of a current one, opens its data directory again and runs the restart procedure. That costs one internal restart.

**Test.** `TestKeyFileThatArrivesAfterItsBoundaryEndsTheHalt`.
