# A lost payment got the ACSC of a received one

Found by a model tester. Script: `connector-status-of-incoming-payment`.

**Symptom.** A pacs.028 for a payment that never reached the ledger got `ACSC`, because another firm had paid with the same `MsgId` and `TxId`.

**Cause.** `findIncomingPayment` took equal message IDs as proof, but they are unique only for one sender.

**Fix.** A received payment needs its position, its generated `TxId`, its UETR or another firm's `DbtrAgt`. A received JSON payment is compared by the `MsgId` of its generated message, so a lost message that forwards it gets no `ACSC` either.

**Cost.** A payee that asks only by `MsgId` and `TxId` gets `PDNG`, with the references to add.

**Test.** `TestLostPaymentDoesNotGetTheStatusOfAReceivedOne`.
