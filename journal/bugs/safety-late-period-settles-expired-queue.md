# A backdated block of period 8 settled queued payments after their deadline

**Found by** a model tester.

**Symptom.** After a halt of 75 s, a block that was dated 1 ms after its parent settled 1,024 queued payments, 52 s after their deadline.

**Cause.** From period 8, validators skip the age check, because a block without batches "settles nothing". Version 5 gave such blocks the ledger's own entries.

**Fix.** In version 6, execution takes the header's period, and a block from period 8 on has no entry. The exemption now follows the header's period instead of the validator's.

**Rejected.** Checking the age of every block that has an entry needs no version. But a quorum whose votes take a minute would then never certify a block while a release is due.

**Test.** `TestLateBlockHasNoEntry`, which also shows the old result under version 5.

**Cost.** Releases and settlements wait for a round that ends before period 8, as signed transfers do.
