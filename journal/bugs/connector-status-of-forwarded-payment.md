# A received payment got the status of the forwarded one

Found by a model tester. Script: `connector-status-of-forwarded-payment`.

**Symptom.** An intermediary's pacs.028 to its payer got the final status of its own onward payment with the same UETR.

**Cause.** The own payment's outcome stayed if no received payment matched, although the request named another firm.

**Fix.** That outcome is final only if the request names the payment's position or its payee's firm, or no firm. In the last case a forwarded payment also needs its own `MsgId`.

**Cost.** After a change of the routing table, such a request gets `PDNG`, and the message must be sent again.

**Test.** `TestReceivedPaymentDoesNotGetTheStatusOfTheForwardedOne`.
