# A stolen key's flood delays its revocation

- **Found by** a model tester, on real processes.
- **Symptom.** A small firm's stolen key filled the blocks. Its revocation was still pending after 30 s, in which the key paid 1.2 million more transfers.
- **Cause.** Each stage divided its capacity by another key. The queue used the signing firm and preferred operations, but the limit on uncertified bytes and the block used the sender, in arrival order.
  So the operation's batch waited behind two blocks of the flood. Another firm's operation was not even cut while that limit was exceeded.
- **Fix.** [Four classes](../decisions/traffic-classes.md) divide a sender's share at every stage. The revocation now settles in 1 s.
- **Tests.** `TestFullBlockListsOperationsAndTheOwnFirmForAnyPlacementOfAFlood`, `TestHeldBatchesOfOneClassStopNoOtherClass`, and the simulator's check "operations first".
- **Cost.** A proposer sorts its candidates four times instead of twice. Proposers of earlier releases still list in arrival order.
