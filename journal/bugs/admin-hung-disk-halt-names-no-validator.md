# A hung disk halts the ledger, and no status names it

Script: `admin-hung-disk-halt-names-no-validator`, by a model tester.

**How it showed.** `fsync` of a needed validator did not return. Its status was that of its healthy peers.

**Cause.** A write was measured only when it returned.

**Fix.** The node times every sync of its data directory that is in progress. From 4 s on, its diagnosis and its log of the stall name the disk. From 30 s on, `/healthz` and `/readyz` answer 503. It costs a map entry for each sync.

**Test.** `TestDiagnosisNamesAHungDisk`.
