# A new payment file was refused while an old archive object was unreadable

A model tester found it. In `clients-new-batch-needs-archive`, a valid new file had exit status 1: "statement is incomplete".

**Cause.** The search for an unmarked batch (edited-batch-without-marker.md) tolerated unavailable history only as an error code. After a statement's first page, a validator can only break the response.

**Fix.** Once the client's attempts are used up, a broken statement counts up to the break, and the search continues with the next account. A search for a run that the ledger or the record shows must still be complete.

**Cost.** A connection that breaks on every attempt shortens this search as unavailable history does.

**Not changed.** The search has no timeout. The tester measured 12.7 s instead of 0.5 s for 400 archived blocks at 50 ms a read, and extrapolated over an hour for 200,000. A timeout would let an edited batch be paid twice whenever the archive is slow. A file with an `id` column needs no such search.

**Test.** `TestIncompleteStatementIsSearchedAndDoesNotRefuseANewBatch`.
