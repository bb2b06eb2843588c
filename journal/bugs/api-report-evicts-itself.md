# A report with millions of moving accounts closed its own connection

- **Found by** a model's reading.
- **Symptom.** From about 22 million accounts with a movement, the report's charge exceeded the members' memory. The test shows it with a smaller pool.
- **Cause.** The report kept 48 bytes for each such account's opening balance.
- **Fix.** It keeps 262,144 of them. Each further account gets one bit, and its page is read a second time, at the start of the range.
- **Cost.** Those second reads. The bits take 48 bytes for each run of 64 accounts with a movement, so the old limit now needs 1.4 billion opened accounts.
- **Regression.** A model tester's `api-large-report-panics-with-archive` showed that a slow archive shortens the second page, and the handler panicked. That read now continues until the page is complete.
- **Tests.** `TestReportOfManyMovingAccountsFitsTheMemory`, `TestOpeningBalancesAreCompleteFromShortPages`.
