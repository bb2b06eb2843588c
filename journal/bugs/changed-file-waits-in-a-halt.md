# A changed file waited without a limit in a halt

**Found by** a model's reading. A changed file waits until ledger time has passed the expiry of an earlier run's rows, and a file has no default timeout.

**Fix.** The wait ends with status 5 once that time is 30 s late, like every other wait of a run. **Cost.** None. **Test.** `TestChangedFileDoesNotWaitWithoutEndInAHalt`.
