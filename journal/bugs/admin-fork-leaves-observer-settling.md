# An observer of an abandoned history still confirmed its transfers

**Symptom.** After the members had resolved a fork, every validator answered `not_found` for a transfer, and an observer of the other side answered `settled`, without a mark. A model tester found it.

**Cause.** A stored outcome counted as immutable in every state. The procedure named only validators.

**Fix.** A node that knows of a fork serves outcomes, receipts, proofs and exports only with `allow_stale`, to its operator, and marks them. That holds at every height, because the fork's may be only an upper bound.
Its public blocks remain, since they prove the fork. The procedure names observers.

**Cost.** Reconciling the two histories needs `--allow-stale`. A restarted node serves stored outcomes until it has found the fork again.

**Test.** `TestForkedValidatorConfirmsNoOutcomeButServesItsBlocks`.

The same tester read that a stalled observer searched only its first validator for a fork. It now draws one at random, which `TestObserverSearchesEveryValidatorForAFork` checks.
