# A group revealed another account's payment

Found by a model tester. Script: `connector-group-reveals-outcome`.

**Symptom.** A leg with a used key got the position and result of a payment from an account that the token lacked.

**Cause.** `sendGroup` passed on the validator's detail.

**Fix.** It gives the same fixed text as a single payment. A token still learns that a key is in use: keys are unique in the firm, so its own payment must be refused.

**Cost.** None.

**Test.** `TestGroupRevealsNoOutcomeOfAnotherAccount`.
