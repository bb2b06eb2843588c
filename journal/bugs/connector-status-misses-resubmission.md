# A status by TxId missed the resubmission

Found by a model tester. Script: `connector-status-misses-resubmission`.

**Symptom.** With a `TxId` that is the UETR without hyphens, the status stayed `RJCT AM04` after the resubmission had settled.

**Cause.** The `TxId` was read as a transfer ID, and only the ID that derives from the references was followed to later attempts.

**Fix.** `readCurrentPayment` goes from any attempt, however it was found, to the latest. The IDs and positions of earlier attempts name the latest one.

**Cost.** Up to three more lookups for a rejected message.

**Test.** `TestEveryReferenceFindsTheLatestAttempt`.
