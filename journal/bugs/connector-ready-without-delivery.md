# Ready while no payment could settle

Found by a model tester. Script: `connector-ready-without-delivery`.

**Symptom.** `/readyz` stayed 200 while the only validator could receive blocks and not send transactions.

**Cause.** The check read the validator's status, and not its readiness.

**Fix.** It also asks `/readyz` of the validators and fallbacks.

**Cost.** One more request to each validator every 2 s.

**Test.** `TestValidatorThatOnlyAnswersReadsIsNotReady`.
