# RJCT for references that a settled payment shared

Found by a model tester. Script: `connector-status-ignores-payment-with-uetr`.

**Symptom.** A rejected message was corrected and given a UETR, and settled. A pacs.028 with its `MsgId` and `TxId` got the first one's `RJCT`.

**Cause.** The search skipped the index once the key had a payment of the stated message.

**Fix.** Only a UETR, a position, a transfer ID or an `RtrId` ends the search, so the answer is `CH21`.

**Cost.** Every return and status request without one of those needs the reference index, and so the firm's history.

**Test.** `TestCorrectedPaymentWithAUETRSharesTheReferencesOfItsRejection`.
