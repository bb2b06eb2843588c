# Two runs counted one payment

A model tester found it. In `clients-overlapping-runs-count-twice`, the totals of two overlapping runs added up to twice the debit.

**Cause.** A run took every result that it received as its own.

**Fix.** A row that got `id_conflict` belongs to the other run. Without an encrypted reference both transfers are equal, so the row belongs to the run with the latest marker before it.

**Cost.** One lookup at the end of a run. A rerun whose rows were all paid meanwhile by the interrupted run exits with 6, not 0.

**Tests.** `TestOverlappingRunsCountEachPaymentOnce`.
