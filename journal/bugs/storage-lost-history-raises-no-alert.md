# No alert for damaged history that no peer supplied

- **Found by** a model tester.
- **How it showed.** A segment in `history/` was damaged, and no peer had it. No rule matched.
- **Cause.** Such a segment becomes unchecked, and `DovetailHistoryObjectDamaged` required that none is.
- **Fix.** That condition is gone. `DovetailHistoryIncomplete` reports unchecked blocks that do not get fewer, also if nobody reads them.
- **Test.** `deploy/alerts_test.yml`.
