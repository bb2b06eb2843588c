# An index run from an older backup gave wrong statements

- **Found by** a model tester.
- **How it showed.** One `postings-N.run` was replaced by the file of that name from a backup of an earlier index. Statements omitted settled transfers, with status 200.
- **Cause.** Each index numbers its runs from 1, and nothing identified a run's content.
- **Fix.** Each restart point first saves a checksum of the last 4 KiB of each run, and a start compares them. A difference rebuilds the index. They have their own file, so the restart point keeps its format.
  A model's reading found that each restart point read every run again by name, so a file that was replaced while the validator ran got a valid checksum. Each run is now read once, for the first restart point that lists it.
  An error of that read stops the validator, like any failed write of the index.
- **Cost.** One more small file and sync for each restart point, in the background. The runs of an earlier release are covered from the next restart point on.
- **Tests.** `TestRunOfAnotherIndexIsNeverRead`, `TestRunThatIsReplacedWhileTheLedgerIsOpenGetsNoNewChecksum`.
