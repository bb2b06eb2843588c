# One archived retry refused its whole transaction

**Symptom.** In an archive outage, a transaction with one old ID got `unavailable` for its new payments too. So did one whose old block was still being fetched. A model tester found it, as `instant-archived-retry-blocks-payments`.

**Cause.** The submission read each used ID's entry before it queued anything, and any failure ended the transaction.

**Fix.** The lookups before queueing are local. Archived entries are read afterwards, eight at a time, until the first failure. One that stays unread gets `unavailable` with `"archived": true`.
A new code was rejected, because earlier clients take an unknown one for a final refusal, and this ID may have settled. A group's legs still have one outcome.

**Cost.** While the archive hangs, the response to such a request waits for one timeout. Its new payments do not.

**Test.** `TestNewPaymentIsQueuedBesideAnArchivedRetry`.
