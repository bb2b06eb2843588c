# One firm's expiring reservations delayed other firms' releases

**Found by** a model tester.

**Symptom.** While 300,000 reservations of one firm expired, a reservation to a suspended payee and a queued payment of a revoked key stayed open for 18 blocks.

**Cause.** The pass for payers beyond their share took the block's whole limit before the passes for suspended payees and revoked keys.

**Fix.** Version 6 runs every bounded pass before any unbounded one, and gives each suspended payee a share.

**Test.** `TestNoFloodOfReleasesDelaysAnotherFirmsRelease`, which also shows the old result under version 5.
