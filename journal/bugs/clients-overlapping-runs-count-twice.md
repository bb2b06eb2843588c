# Two runs counted one payment

A model tester found it. In `clients-overlapping-runs-count-twice`, the totals of two overlapping runs added up to twice the debit.

**Cause.** A run took every result that it received as its own.

**Fix.** A row that got `id_conflict` belongs to the other run. Without an encrypted reference both transfers are equal, but an entry's salt derives from the signature of the transaction that took the position. If another run may overlap, each run compares the salts with its own signatures. With UUIDs one always may, because any file can have them.

A first fix gave a row to the run with the latest marker before it. A model tester showed (`files-only-payer-reports-nothing-paid`) that a second run, interrupted after its marker, then made the only paying run exit with 6 and count nothing. In `files-appended-uuid-file-counts-twice`, two files with a common UUID did not see each other's markers.

Two runs that one block woke then signed equal bytes (`files-equal-transactions-count-twice`). The milliseconds of a run's expiries now follow from its marker's position.

A model's reading found that the last lookup of markers could go to a validator that was behind the run's results, miss the other run's marker, and so count its rows silently. That lookup and the proofs now require the height of the last result.

A run whose validators all fail after its outcomes cannot learn the salts (`files-failed-attribution-counts-twice`). A first fix only warned. Now those rows have `run` `unknown`, and a sum of their own, so no two totals have one payment. The exit status stays 0: every row is settled, and a rerun would count none of them. An interrupted run still reads proofs, or each of its rows would be unknown.

A model tester found that a fixed 2 s for that left most of 130,000 settled rows unknown on healthy validators (`files-interrupted-run-total-too-low`). The 2 s now restart at each proof. Test: `TestInterruptedRunReadsProofsWhileTheyArrive`.

A model tester then found that a limit of 20 s for the whole wait lost the results to the SIGKILL of `docker stop`, which comes after 10 s (`files-interrupted-run-loses-results`). The limit is 5 s. The cost is more `unknown` rows in a very large interrupted run. Test: `TestArrivingProofsLeaveTimeToWriteTheResults`.

A model tester then found that 5,000,000 rows took another 7.7 s to write on four busy cores (`files-interrupted-large-run-loses-results`). The limit now falls with the row count, from 5 s at 1.9 million to 0 at 5 million.
The cost is again more `unknown` rows. The same test covers it. On 24 shared cores the script then passed once, after 9.7 s, and failed once without the change. On four cores of an overloaded host it still failed twice:
writing began within 2 s of the signal, but its 1.1 GB take about 14 s of CPU time, and the process got less than one core. No choice of the wait helps there, so such a host needs a longer stop timeout.

**Open.** Each has a test that is expected to fail.
- `files-interrupted-large-run-loses-results`: every result is written after the signal (`TestLargestInterruptedRunWritesItsResultsWithinTheStopTimeout`, which counts the lines of a small file and scales them by the measured rate).
- `files-interrupted-run-total-too-low`: proofs are read only at the end, so healthy validators can need longer than the limit. On four cores 59,018 of 129,674 settled rows were `unknown` (`TestInterruptedRunCountsAllOfItsPayments`).
  A longer limit lost the results, as described above. Both are now [narrower](files-interrupted-run-total-too-low.md).

**Cost.** One lookup at the end of a run, and with UUIDs or after an overlap one proof for each transaction that has a row without an encrypted reference, or about ten where the other run took rows. A rerun whose rows were all paid meanwhile by the interrupted run exits with 6, not 0. A row expires up to 1 s earlier. Two runs still both count a transaction if they sign equal rows within a second and their markers' positions give one remainder of 1,000, which markers that are under 1,000 entries apart in one block do not.

**Tests.** `TestOverlappingRunsCountEachPaymentOnce`, `TestRowsBelongToTheRunWhoseTransactionPaidThem`, `TestRowOfTwoDifferentFilesOfUUIDsIsCountedOnce`, `TestRunsThatSignAtTheSameTimeCountEachPaymentOnce`, `TestLaggingValidatorDoesNotHideAnOverlappingRun`, `TestRunWithoutProofsSaysThatItsTotalIsUnconfirmed`, `TestRunWithoutProofsDoesNotCountTheRowOfAnotherRun`, `TestInterruptedRunStillAttributesItsRows`, `TestTotalOmitsRowsOfAnUnknownRun`.
