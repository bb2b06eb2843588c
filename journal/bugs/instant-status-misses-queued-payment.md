# A queued payment's TxId got an earlier attempt's rejection

Found by a model tester. Scripts: `instant-status-misses-queued-payment`, and `lead-recall-names-wrong-payment`, which has the same cause.

**Symptom.** A payment got `AM04`. Its second attempt, with a new UETR and the same `TxId`, was queued. A pacs.028 for that `TxId` got the final `RJCT`, and the payment then settled. A camt.056 for a `TxId` of a settled
and of an open payment recalled the settled one.

**Cause.** The reference index read the feed and the rejections. A reserved, queued, voided, cancelled or timed-out payment is in neither, so the other match passed for the only one.

**Fix.** The index also reads the starts in the pending feed. The same mistake was in `FindOriginal`, which dropped the reservations before it counted the matches: a return that may mean one now gets `CH21`.
A payment that the connector is still sending is in no list, so `OpenReferences` counts its references, and an earlier payment with them gives `PDNG`.

**Cost.** One more list is read for each segment. A start takes the place of its settlement in the 1,000,000 entries if both are in one segment, which also saves the read of that start. Otherwise the payment counts twice.

**Limits.** A payment that only another connector holds is not seen before its position. A payee's pacs.002 names its payment only by the key, without the index, whose first build can take longer than an instant payment lasts.

**Test.** `TestEachNamingOfEachSubjectGivesThatPaymentOrNoFinalStatus`: 12 kinds and states, alone and beside a settled or rejected payment with the same references, by 11 namings, in 7 kinds of request.
`TestEarlierPaymentDoesNotAnswerForOneThatTheConnectorIsSending`.
