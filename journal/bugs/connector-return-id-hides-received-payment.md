# A return answers for a received payment whose generated TxId is its RtrId

Found by a model tester, and reproduced in process. Open.

**Symptom.** A firm receives a JSON payment whose key is a UUID of another version than 4, so its generated message has a `TxId`. The firm returns it with that `TxId` as the `RtrId`, and the ledger rejects the return.
A pacs.028 with only that `OrgnlTxId` got `ACSC` before, and gets the return's `RJCT AM09` afterwards.

**Cause.** Without a message type, the request is also the documented one for the return, and an own payment answers first.

**Why it is open.** One request names two payments. `CH21` for it would take the status from a caller who asks about the return, and would still replace the earlier `ACSC`. No fix was attempted.
With `OrgnlGrpInf`, the message type tells them apart.

**Test.** `TestReturnDoesNotAnswerForAReceivedPaymentWhoseGeneratedIDIsItsReturnID` is an expected failure.
