# One currency's total confirmed a whole file

**Found by** a model tester. A file with a USD section, its Total row, and a cut EUR section was paid with "Its controls match". The same flag let a file be shorter than an earlier run's.

**Cause.** Any total set `HasControl`.

**Fix.** It needs a count, or a total for every currency.

**Cost.** None. **Test.** `TestTotalsConfirmAFileOnlyForEveryCurrency`.
