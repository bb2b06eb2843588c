# An own transfer answered for a payment that had yet to arrive

Found by a model's reading of [an earlier fix](connector-expired-leg-answers-for-received.md), and reproduced on separate processes for a JSON payment.
Fixed for an own transfer without a message, and open for an own message.

**Symptom.** A firm's JSON payment or group leg had a UUID that another firm then used as the UETR of message `IN`. A pacs.028 for `IN` got the own transfer's `RJCT` or `ACSC`
before that payment existed, and the received payment's `ACSC` afterwards. A model tester showed that a settled payment with the `MsgId` `NONREF` got the `RJCT` of a JSON refund with its UETR as the key
(script: `connector-own-transfer-answers-for-nonref-message`). A token that may not see the received payment kept the own status too (`connector-restricted-token-gets-own-rejection`).

**Cause.** A transfer without a message matched every `OrgnlMsgId`, and its status stayed if no received payment was found. With a placeholder, the received payments were not searched.

**Fix.** Without its position, it matches only the `MsgId` and `TxId` that the payee's connector generates for it, and no `DbtrAgt` of another firm. Otherwise the answer is that of a received payment,
or `PDNG` with the references to use. Placeholders have [their own rule](connector-placeholder-names-wrong-payment.md).

**Cost.** A program that asks about its JSON payment with an invented `OrgnlMsgId` must omit it or state the position.

**Why the rest is open.** If the own payment is a message that the firm did not forward, another `MsgId` with its UETR may be that of a retry, which the ledger does not record.
The same request and ledger then have two right answers. If both messages have the same `MsgId`, such as `NONREF`, or the token may not see the received one, the own one answers afterwards too. It takes one UETR for two unrelated payments, which the standard forbids.

| Option | Verdict |
| --- | --- |
| `PDNG` for every other `MsgId` | No final status by the `MsgId` of a retry, which is ordinary input |
| The own message always answers | The answer never changes, but is `RJCT` for a received payment that has settled |
| A marker for each retry's `MsgId` | A round for each retry, and released connectors write none |

With the payer's `DbtrAgt` in `OrgnlTxRef`, the own message does not match.

**Tests.** `TestJSONPaymentMatchesOnlyTheMessageIDOfItsGeneratedMessage`, `TestOwnTransferWithoutAMessageDoesNotAnswerForAReceivedMessage`, `TestJSONRefundDoesNotAnswerForAReceivedMessageWithAPlaceholderID`.
`TestOwnMessageDoesNotAnswerForALaterReceivedOneWithItsUETR` is an expected failure.
