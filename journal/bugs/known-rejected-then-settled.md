# A resubmission settled after the final RJCT AM04

Found by a model tester. Script: `known-rejected-then-settled`.

**Symptom.** A resubmission at a cut-off connector got `PDNG`. A pacs.028 at another connector then got `RJCT AM04`, and the payment settled. The plain message got `RJCT` even afterwards.

**Cause.** Nothing in the ledger showed an attempt in flight. A message read only its own attempt. The wait for a current block compared ledger time with the connector's clock.

**Fix.** A marker, which is a transfer between accounts that do not exist, takes a position before a resubmission is signed, and only while its request is open. Every reader follows the attempts and their markers.
Before it reports an earlier `AM04`, it certifies a marker with a random ID, whose position proves that the validator has every earlier block. Counting new blocks was rejected, because a validator behind a delayed link also sees new blocks.
The marker follows the token's checks and the daily limit, so a refused request reopens nothing.

**Cost.** A resubmission takes one more round. Reporting an earlier `AM04` takes one or two rounds and one shared ledger entry. A connector that stops between the marker and the attempt leaves the status `PDNG` until the resubmission is sent again, or the deadline passes.

**Test.** `TestRejectionIsNotFollowedByAResubmissionThatWasAnsweredBefore`, `TestResubmissionThatOneConnectorHoldsIsPendingAtEveryOther`.
