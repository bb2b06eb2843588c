# A connector without an earlier key returned another payment

Found by a model tester. Script: `connector-return-misses-unreadable-payment`.

**Symptom.** Two payments shared a `TxId`, one before and one after a key rotation. At a connector with only the newer key, a pacs.004 by that `TxId` paid the second one's account, and a pacs.028 got its final status.

**Cause.** The reference index omitted what it could not decrypt, so the readable payment was the only match.

**Fix.** The index keeps the payer of each payment whose key is missing. A match from that payer which depends on the index gives `PDNG`. Counting by payer keeps one firm's unreadable reference from blocking the returns to others.

**Cost.** A firm that has lost a key needs a UETR or position for those payers, until the payments leave the index.

**Test.** `TestUnreadablePaymentMayShareTheReferencesOfAReadableOne`.
