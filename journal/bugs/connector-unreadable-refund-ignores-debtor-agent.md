# An unreadable refund answered a request with the payer's DbtrAgt

Found by a model tester (script: `connector-unreadable-refund-ignores-debtor-agent`).

**Symptom.** At a connector without the earlier encryption key, a pacs.028 with a received payment's UETR and its payer as `DbtrAgt` got the `RJCT AM04` of a JSON refund with that UUID.

**Cause.** Only a stated `MsgId` kept an unreadable own payment from answering.

**Fix.** Another firm's `DbtrAgt` does too. The answer is `PDNG`, and names the missing key.

**Cost.** At such a connector, a request about a forwarded payment must omit `DbtrAgt` or state the position.

**Test.** `TestUnreadableRefundDoesNotAnswerForThePayersDebtorAgent`.
