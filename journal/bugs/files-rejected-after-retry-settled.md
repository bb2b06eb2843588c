# A file run reported `rejected` after the row's retry had settled

- **Found by** a model tester, in `files-rejected-after-retry-settled`.
- **How it showed.** The first `--node` had just been cut off, and `--retry-rejected` paid the row elsewhere. The plain command then exited with 4.
- **Cause.** A run took an earlier rejection from one validator's head, which can be behind without that validator knowing.
- **Fix.** Before it reports such a rejection, the run certifies a marker with a new ID, and reads again at that height. If no marker is certified, the row is `pending`.
- **Cost.** One block for a rerun that has rejected rows and no `--retry-rejected`. On a halted ledger it waits for `--expiry` and exits with 5, as it does with a revoked key. A dry run has no key, so it still shows its validator's view.
- **Test.** `TestValidatorThatIsCutOffDoesNotMakeARetriedRowRejected`.
