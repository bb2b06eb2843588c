# A placeholder gave a refund the status of the received payment

Found by a model tester (scripts: `connector-nonref-gets-received-status`, `connector-nonref-status-stays-pending`). Both are regressions of 23e03a8.

**Symptom.** A pacs.028 with `NONREF` as `OrgnlMsgId` about a rejected JSON refund got the `ACSC` of the received payment with that UETR. One about a JSON payment stayed `PDNG`, even with the firm itself as `DbtrAgt`.

**Cause.** The placeholder counted as a `MsgId` that excludes the own transfer, and then as a wildcard that matches every received payment.

**Fix.** A placeholder identifies neither payment. `mayNameReceivedPayment` ignores it if `DbtrAgt` is of this firm, or the subject is a return or has no UETR. Otherwise the own transfer gives no final status,
and a received payment needs another reference: the payer's `DbtrAgt`, its `TxId` or its position. The `PDNG` names the `OrgnlTxId` that finds the own transfer for every kind of key.

**Cost.** A placeholder with only the UETR of a JSON payment or group leg gets `PDNG`, where 6024621 gave its status. No rule can keep that answer:
the same request fits a received `NONREF` message with that UETR, which the firm cannot see until it settles.

**Tests.** `TestPlaceholderDoesNotGiveARefundTheStatusOfTheReceivedPayment`, `TestShortIDGivesTheStatusOfATransferWithoutAMessage`, `TestJSONPaymentDoesNotAnswerForARejectedIncomingMessage`.
