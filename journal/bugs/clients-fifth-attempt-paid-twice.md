# An edited row that was paid at its fifth attempt was paid again

A model tester found it. In `clients-fifth-attempt-paid-twice`, the feed search missed the payment, so the edit passed for that of an unpaid row.

**Cause.** The search derived four attempts of each slot, and few more counters than it had seen equal payments.

**Fix.** It reads the firm's rejections too, and follows each debit back to its first attempt. The marker's row count bounds the counters. If that needs over 2^27 derivations, the file is refused.

**Cost.** One more list to read in each range of the search.

**Tests.** `TestEditedRowIsFoundAfterManyRejections`.
