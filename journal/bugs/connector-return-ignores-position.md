# A return paid another firm than the one at its position

Found by a model tester. Script: `connector-return-ignores-position`.

**Symptom.** A pacs.004 with a `TxId` that two firms used, and the position of firm 2's payment, paid firm 1. A pacs.028 with a settled position got another payment's `RJCT`.

**Cause.** The search returned the match of the first method that had one, and never compared the position.

**Fix.** `findPayments` has one rule for returns, status requests and `GET`: a match contradicts no stated reference, the position and `CdtrAgt` included. A `TxId` alone is also looked up in the index, and two matches are `CH21`. A status request that contradicts its payment no longer gets `RJCT AM05`, which read as that payment's status. A return's stated ledger accounts must be the original's.

**Cost.** A request with only a `TxId` builds the reference index, and reads the validator's head.

**Test.** `TestReturnPaysThePayerAtTheStatedPosition`, `TestStatusRequestIsAboutThePaymentThatMatchesEveryReference`.
