# "Already paid" for an ID that moved no money

**Found by** a model tester. A file whose row had the UUID of a queued payment that timed out was rightly refused, but the error said that the ID had paid.

**Cause.** Four errors worded every result but a rejection as paid. **Fix.** `describeEffect` says that only of `settled`. Otherwise it names the kind, the result, and the command that shows the ending.

**Cost.** None. **Test.** `TestIDOfAPendingTransferIsNotCalledPaid`.
