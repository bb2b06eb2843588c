# A return paid the payer of another message

Found by a model tester. Script: `connector-return-of-other-message`.

**Symptom.** A return that named message FEB-1 returned the payment of JAN-1 with the same `TxId`, once the former had left the index.

**Cause.** `findPayments` falls back to a payment of another message, for the retries of status requests, and `findOriginal` accepted that.

**Fix.** A return takes such a payment only if it states its UETR. Requiring the `MsgId` then too was tried: the Fedwire sample of a return names another `MsgId` than its original has. A status request no longer takes an equal amount and date for proof that another message was a retry.

**Cost.** Such a status request gets `PDNG`, and the message must be sent again for its status.

**Test.** `TestReturnOfAnotherMessagePaysNothing`.
