# An unapproved group showed whether another firm's ID is used

Scripts: `api-group-reveals-used-ids`, `api-group-reveals-archived-ids`, `api-settled-retry-is-refused`. A model tester found them.

**Symptom.** A firm without capacity got `id_conflict` or `rate_limited`, depending on another firm's ID in leg 0. With the archive down it got `unavailable` or `unauthorized_key`.
Under overload, a settled transfer was `refused` if a new one preceded it.

**Cause.** Without capacity, the first ID alone decided whether a transaction was looked up, whoever owned it. The decoy read tested the transaction's firm, and not the leg's.

**Fix.** `refuseNew` decides by all IDs that the caller may read, and by no other. Each concealed leg goes through `concealLookup`, as a forbidden read of a transfer does.

**Cost.** An overloaded validator looks up every ID of a request that it has read, in one batch. A concealed leg costs a read of the archive, at the firm's read rate.

**Tests.** `api/submit_overload_test.go`, `TestUnapprovedGroupDoesNotRevealAnIDWhileTheArchiveIsDown`.
