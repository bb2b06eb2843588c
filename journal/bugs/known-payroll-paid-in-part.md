# A file of UUIDs was paid in part, or paid a row that it had reported as rejected

A model tester found it. In `known-payroll-paid-in-part`, a second payroll under the same UUIDs paid only its new row, with exit status 0. In `clients-rejected-row-paid-later`, a row was `rejected` while its retry was in flight.

**Cause.** A file without `--batch` had no marker. Only an age of 12 hours told a resumed file from another one, and nothing showed a retry.

**Fix.** Every run has a marker. Without a name, its ID derives from the set of UUIDs, so a corrected row keeps it. A set without a marker in which only some rows have results needs `--new-rows`. A retry may come from another file, such as one of only the rejected rows, so it also certifies a marker whose ID derives from the height of each rejection.

**Cost.** One block of latency and one rejected `XXX` transfer for each run of such a file. A file that an earlier release paid in part needs `--new-rows` once. A retry of UUIDs takes one more block, and rows that the same block rejected are `pending` until it expires.

**Tests.** `TestPrepareRefusesTheNextPayrollUnderTheSameUUIDs`, `TestUUIDFileResumesWithoutAFlagAndShowsItsRetry`, `TestRetryFromAnotherFileIsShown`.
