# A late marker reopened a rejection

Found by a model tester. Script: `connector-late-marker-reopens-rejection`.

**Symptom.** A resubmission was answered as not sent, and another connector then reported `RJCT AM04`. After the partition, the status was `PDNG`. No money moved.

**Cause.** The request waited 10 s for a marker that was signed for 2 minutes.

**Fix.** The marker expires with that wait. A connector's clock that is ahead can still let it arrive late, which gives `PDNG` and never a payment.

**Cost.** One more read for a resubmission.

**Test.** `TestResubmissionThatWasNotSentDoesNotReopenTheRejection`.
