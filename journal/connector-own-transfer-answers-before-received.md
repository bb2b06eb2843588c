# An own transfer answered for a payment that had yet to arrive

Found by a model's reading of [an earlier fix](connector-expired-leg-answers-for-received.md), and reproduced on separate processes for a JSON payment.
Fixed for an own transfer without a message, and open for an own message.

**Symptom.** A firm's JSON payment or group leg had a UUID that another firm then used as the UETR of message `IN`. A pacs.028 for `IN` got the own transfer's `RJCT` or `ACSC`
before that payment existed, and the received payment's `ACSC` afterwards.

**Cause.** A transfer without a message matched every `OrgnlMsgId`, and its status stayed if no received payment was found.

**Fix.** It matches only the `MsgId` that the payee's connector generates for it, a placeholder, or any with its position. Otherwise the answer is `PDNG`, with the references to use.
A received JSON payment already had that rule.

**Cost.** A program that asks about its JSON payment with an invented `OrgnlMsgId` must omit it or use `NONREF`.

**Why the rest is open.** If the own payment is a message that the firm did not forward, another `MsgId` with its UETR may be that of a retry, which the ledger does not record.
The same request and ledger then have two right answers. It takes one UETR for two unrelated payments, which the standard forbids.

| Option | Verdict |
| --- | --- |
| `PDNG` for every other `MsgId` | No final status by the `MsgId` of a retry, which is ordinary input |
| The own message always answers | The answer never changes, but is `RJCT` for a received payment that has settled |
| A marker for each retry's `MsgId` | A round for each retry, and released connectors write none |

With the payer's `DbtrAgt` in `OrgnlTxRef`, the own message does not match.

**Tests.** `TestJSONPaymentMatchesOnlyTheMessageIDOfItsGeneratedMessage`, `TestOwnTransferWithoutAMessageDoesNotAnswerForAReceivedMessage`.
`TestOwnMessageDoesNotAnswerForALaterReceivedOneWithItsUETR` is an expected failure.
