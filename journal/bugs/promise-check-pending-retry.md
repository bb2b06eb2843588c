# The promise check rejected a correct pending result

**Found by** CI: "payment_files accepts the real history" failed in one run.

**How it showed.** SIGTERM hit a run of a file with an `id` column while it certified the marker that must precede the report of an earlier rejection. The run reported the rejected rows as `pending`, under the IDs of their retries.

**Cause.** The command was right, and 6024621 also reports a possible retry under that ID. But `checkFileRun` required the row's own ID for every result, and no earlier history had had such a result.

**Fix.** The rule accepts another ID only if the result is `pending`, the ledger rejected the row's own ID, and the ID is exactly that of its retry. docs/payments.md now says which ID such a result has.

**Test.** typescript/promise-check/file-run.test.ts, with the IDs of the failed run. Its first case fails without the change, and its second shows that each of the three conditions is enforced.
