# ACSC for references that a rejected payment shared

Found by a model tester. Scripts: `connector-status-ignores-rejected-match`, `connector-payee-status-stays-pending`.

**Symptom.** A pacs.028 by a reused `TxId` got the `ACSC` of the first payment, although the second was rejected. A payee's request without `OrgnlGrpInf` stayed `PDNG` without naming what it lacked.

**Cause.** The reference index read only the feed, which has no rejections. Without a message type, a request may be about the firm's own return, which may be lost.

**Fix.** The index also reads the firm's rejections. The reason names the elements that identify a received payment.

**Cost.** A second read for each range of blocks.

**Tests.** `TestRejectedPaymentSharesItsReferencesToo`, `TestPayeeIsToldWhichReferencesItsStatusRequestLacks`.
