# A status request got another payment's status

Found by model testers, with one UUID as an own transfer's key and as a received payment's UETR.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A settled, received message got the final `RJCT` of an expired leg or a JSON payment | An own transfer without a message contradicts no `OrgnlMsgId`, so the received payments were not searched | A received payment with that `MsgId` outranks it | `TestOwnTransferWithoutAMessageDoesNotAnswerForAReceivedMessage` |
| The position of a received payment that cannot be decrypted got `AM05` | The missing key was reported only if the own payment was of another message | It is reported in every search of received payments | `TestPositionOfAnUnreadableReceivedPaymentIsNoConflict` |
| With a `TxId` equal to the UETR, a request for a third firm got the own payment's final status | A short ID counted as exact | Only a position outranks the request's receiver | `TestShortIDGivesNoFinalStatusToARequestForAnotherFirm` |
| A rejected return with that `RtrId` got the original's `ACSC` | The UETR counted as a generated `TxId` | Like `OrgnlUETR`, it needs the message type | `TestOriginalDoesNotAnswerForAReturnWhoseIDIsItsUETR` |

Cost: a request with `OrgnlMsgId` about a JSON payment also searches the received payments, and gets `PDNG` if that search fails.
