# A connector without an earlier key confused a received payment with the forwarded one

Found by a model tester's reading, and reproduced in process.

**Symptom.** An intermediary received a payment, and its onward payment with the same UETR got `AM04`. A pacs.028 with the received `MsgId` got `ACSC`, but `RJCT AM04` at a connector that lacked the firm's earlier encryption key.

**Cause.** A payment that could not be decrypted had no `MsgId` and no agents, so it counted as the stated message's, and as not forwarded. The same held for a received payment, whose `ACSC` could answer for an onward one in flight.

**Fix.** An unreadable own payment gives `PDNG` to a request with a `MsgId` and no position. An unreadable received payment may be forwarded, so the request must name its payer or position.

A model tester then showed (`connector-unreadable-forward-answers-for-received`) that a `TxId` equal to the UETR still made the unreadable payment an exact match. It no longer does.

Another model tester showed the reverse (`connector-unreadable-received-gets-own-rejection`). The own payment was readable, and its `AM04` answered for the received one's `MsgId`, which was taken for a retry's.
An unreadable received payment that matches now makes that answer `PDNG`.

**Cost.** At such a connector, those requests get `PDNG` for payments that were not forwarded too.

**Tests.** `TestConnectorWithoutAnEarlierKeyDoesNotConfuseAReceivedPaymentWithTheForwardedOne`, `TestUnreadableForwardedPaymentDoesNotAnswerForTheReceivedOneByItsShortID`,
`TestOwnPaymentDoesNotAnswerForAnUnreadableReceivedOne`.
