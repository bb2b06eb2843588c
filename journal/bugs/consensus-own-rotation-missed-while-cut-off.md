# A running validator that missed its own rotation cannot rejoin

Script: `consensus-own-rotation-missed-while-cut-off`, by a model tester.

**How it showed.** A validator got a new key set and was cut off. Its rotation settled, the boundary passed, and another validator stopped. After the link returned, the ledger stayed halted until the first one was restarted.

**Cause.** The transport got the key directory's keys only when the registry changed. No peer accepted the old key, so the validator could not fetch the block that would have made it load the new one.

**Fix.** A validator without a recent block reads its key directory every 5 s, and gives the transport the new keys, as a restart would. It removes none.

**Cost.** That read, and an error in the log for each one that fails.

**Test.** `TestRunningValidatorThatMissedItsOwnRotationRejoins`.
