# The reserve for revocations had gaps

Scripts: `api-stolen-access-key-delays-revocation`, `api-stolen-access-key-blocks-rotation`, `api-lookup-panics-at-request-limit`. A model tester found them.

**Symptom.** A thief's flood made a third of revocations `overloaded`, and its long polls made `rotate-key` fail. At the firm's limit of requests, a lookup panicked.

**Cause.** A request moved to the reserve only after the firm's limits had refused it, but they can also make it wait. The reserve took every small POST,
including lookups, for which it had no rate, and no GET, although a key change first reads `/v1/versions`.

**Fix.** A small body is decoded before it waits for a worker, and operations wait in the reserve's own queue. `/v1/versions` and `/v1/status` use the reserve first,
for 10 reads a second. No other route enters it.

**Cost.** Bodies of up to 2 KiB are decoded outside the workers.

**Tests.** `api/reserve_test.go`.
