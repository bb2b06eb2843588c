# One faulty validator blocked a revocation at an observer

**Symptom.** An observer's first validator answered `pending` and dropped each transaction. A key rotation had no outcome after 60 s, and the old key still paid, although the second validator was honest.
A model tester found it. A design review by a model added that a false `rate_limited` kept every retry from the second validator, and that a false `expired` discarded the transaction.

**Cause.** Each send started at the first validator, and the observer acted on that validator's outcome.

**Fix.** A refusal or a result only moves the transaction to the next validator. An acknowledged one that no block takes in the blocks of 10 s goes to the validator after its recipient,
which then gets submissions last for 10 minutes. An operation goes to every validator without that wait, in its own loop. The observer releases a transaction when its own ledger decides it, or when all validators call it final.

**Cost.** A refused submission costs one request at each validator. In an overload that holds transfers for over 10 s, each further 10 s gives another validator a copy. The first payments at a validator that drops them take 10 s more.

**Tests.** `TestEveryTransactionReachesTheHonestValidator` has nine false answers, with the honest validator in each position. `TestValidatorLosesItsPreferenceByADropButNotByAHalt` covers the order.
