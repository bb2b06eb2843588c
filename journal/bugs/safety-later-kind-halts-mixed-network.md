# A batch with a later kind stopped every validator of release 0.4

**Found by** a model tester, as `safety-later-kind-halts-mixed-network` and `safety-later-kind-stops-previous-release`.

**Symptom.** Under protocol version 4, a faulty validator broadcast a payment and a reservation in one batch. Release 0.5 certified it, and each validator of 0.4 exited with "invalid batch".

**Cause.** `ParseBatch` decodes whatever the release knows, so a batch's validity depended on the release and not on the block's version.

**Fix.** `Batch.IsDecodableUnder` judges by the version, in three places:

- At reception, the batch is refused. Its sender is not blamed, because it may have applied the activation already.
- `Ledger.HasNewTransfer` is false for it. So a copy that a proposal made the validator pull is never listed, and is never overdue for the censorship rule.
- A new block that lists it gets no vote.

The last is not a verdict of invalidity. Validators of 0.5 can form a prepare quorum for such a block, and no other block can then replace that lock. A plain "invalid" would halt the ledger for good once they were upgraded. So a locked block gets votes, and a certified one executes.

**Tests.** `TestBothReleasesAcceptTheSameBatches` gives every kind, and three changes of each of its bytes, to the decoders of all stored releases. `TestBatchWithALaterKindIsListedOnlyUnderItsVersion` and `TestBlockWithAnUndecodableBatchIsPreparedOnlyOnceItIsLocked` cover the three places. Each failed with its check removed.

**Cost.** One pass over a batch's transactions at reception and in execution. Validators of 0.5 with two thirds of stake can still stop those of 0.4, so the changelog says to skip 0.5.0.
