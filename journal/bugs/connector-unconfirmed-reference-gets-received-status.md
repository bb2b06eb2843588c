# A reference that a received payment lacks gave a refund its status

Found by a model tester (scripts: `connector-own-debtor-agent-gets-received-status`, `connector-other-message-id-gets-nonref-status`).

**Symptom.** A pacs.028 about an unsent or rejected refund got the `ACSC` of the received payment with that UETR. It stated the firm itself as `DbtrAgt` while the received payment had no message,
or its own `MsgId` while the received one was `NONREF`.

**Cause.** A reference that the received payment lacks contradicted nothing, so the UETR alone selected that payment.

**Fix.** Without the position, `findIncomingPayment` needs the received message to confirm a `DbtrAgt` of this firm. A received placeholder matches a stated `MsgId` only with the payment's `TxId` or `DbtrAgt`.
A received return is exempt, because its original is the firm's own payment.

**Cost.** Such a request gets `PDNG` also if it is about the received payment. So does one with the firm's own `DbtrAgt` about a received message that the connector cannot decrypt.

**Tests.** `TestOwnDebtorAgentDoesNotMatchAReceivedJSONPayment`, `TestOtherMessageIDDoesNotMatchAReceivedPlaceholder`.
