# A firm with millions of accounts never got its report

Script: `api-report-fails-with-many-accounts`. A model tester found it.

**Symptom.** With 20 million opened accounts, `firm report` had no result after 300 s.

**Cause.** Each empty account was charged like a record, which paced the scan to 100,000 a second, and the scan wrote nothing, so the client gave up.

**Fix.** A thousand scanned accounts cost one read, and the scan sends the same white space as the sum of the movements. An account that has never moved needs no read of the archive.

**Cost.** None. The time still grows with the opened accounts, on a worker that the firms share equally.

**Test.** `TestReportOfManyEmptyAccountsIsCheapAndNeverSilent`.
