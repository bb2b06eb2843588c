# A status by TxId needs the archive

Found by a model tester. Script: `connector-status-by-key-needs-archive`. Open.

**Symptom.** During an outage of the archive, a pacs.028 by `OrgnlMsgId` and `OrgnlTxId` got status 503, and such a return stayed `PDNG`, for a payment of a second ago.

**Cause.** Since the fix of [a wrong `RJCT`](connector-status-ignores-payment-with-uetr.md), these references need the reference index, which is built from the firm's history.

**Why it is open.** A payment with a UETR may have the same `MsgId` and `TxId`, and only the history shows it. Three changes were considered, and none was built:

- Undoing that fix brings back a wrong final status, which is worse than a retryable answer.
- An index of only the readable blocks misses an archived payment with these references. A return of that one would return the newer one.
- Building the index at the start does not help a connector that starts during the outage, and costs every firm that states UETRs.

A UETR or a position needs no index.

**Test.** `TestStatusByKeyNeedsNoArchive`, an expected failure. It also asserts that the position gets `ACSC`.
