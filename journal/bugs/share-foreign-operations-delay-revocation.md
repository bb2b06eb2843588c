# Another firm's operations delay a revocation

- **Found by** a model tester, on real processes. It was a regression of the first form of the [classes](../decisions/traffic-classes.md).
- **Symptom.** In full blocks, one firm submitted 25 operations of 32 KB a second at a small firm's validator. That firm's revocation there was pending after 30 s.
- **Cause.** All firms' operations had one class, which a block listed in arrival order and no limit held back.
- **Fix.** Other firms' operations are a class of their own, with a limit on its uncertified bytes, behind the own firm in a block. The revocation settles in 2 s.
- **Test.** `TestFullBlockListsOperationsAndTheOwnFirmForAnyPlacementOfAFlood`.
- **Cost.** A third firm's operation at that validator can wait behind such a flood.
