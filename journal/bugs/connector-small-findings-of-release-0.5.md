# Small findings in the connector of release 0.5

Model testers saw these once, or read them in the code or the manual. None has a script, and no fix has a measurable cost.

| Finding | Cause and fix | Test |
| --- | --- | --- |
| A payee's pacs.028 with the UETR and the payer's `DbtrAgt` got `AG09` | The message type was required to rule out a return. Without a `TxId`, the request has no key of one | `TestEachNamingOfEachSubjectGivesThatPaymentOrNoFinalStatus` |
| A `COPY` of a recall got 400 | It now gets the original's status, like a payment's | `TestEnvelopeOfAnotherFirmHasNoEffectForAnyKindOfMessage` |
| Cancelling by `TxId` got 404 | Only the JSON key was looked up. The outcome is in `message`, as for `GET`, because a JSON payment with that key may be in flight | `TestQueuedMessageIsCancelledByItsTransactionID` |
| A resubmission ignored `wait_ms` | The wait began after the marker, and now includes it | `TestMarkerOfAResubmissionCountsAgainstItsWait` |
| A pacs.004 of 5,000 took 44 s at 40 ms from its validator | Eight workers looked up the originals, and now up to 32 do. Three alternating runs took 38.6 to 40.4 s before, and 16.6 to 18.1 s after. A lookup and a proof for each return, with 32 permits, take 12.5 s | `TestLargeMessageLooksUpItsOriginalsWithAllPermits` |

These have no fix that keeps the other promises:

- **A resubmission takes its marker's round, even with `wait_ms=0`.** After an earlier answer, another connector could report the final `AM04` while the marker is in flight. Signing then contradicts that answer, and not signing means that a short wait never resubmits.
- **A message with an unknown agent and no deadline stays `PDNG`.** Another connector may have a routing table with that agent, and may hold the payment. A final answer needs a position under its key. That would take the key from the documented remedy, which is to add the agent and send the message again.
- **A token can learn that a key is in use.** A key pays once in the firm, so a payment with a used key must get another answer than one with a new key. Keys for each token would let two tokens pay one instruction twice.
- **Before protocol version 5, another sender can reorder a bulk request's outcomes.** Those versions have no predecessors, and their rules are frozen.
