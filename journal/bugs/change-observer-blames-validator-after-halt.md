# After a halt, an observer blamed its honest validator

**Symptom.** Four blocks after a halt of 15 s, an observer called its first validator unhealthy, and sent the backlog to the second. A model tester found it.

**Cause.** A regression from [the rotation of submissions](operator-observer-resends-to-dropping-validator.md): the halt counted towards the 10 s. A transfer that can take no position had the same effect once the rest of its transaction had settled.

**Fix.** The deadline is the number of blocks that 10 s have on schedule. The observer releases a transaction whose open transfers can take no position.

**Cost.** While rounds are slower than their interval, a dropped transfer waits longer.

**Tests.** `TestValidatorLosesItsPreferenceByADropButNotByAHalt`, `TestTransactionIsReleasedIfItsOpenTransfersCanTakeNoPosition`.
