# A large file fell to 4,096 rows a round at long rounds

**Found by** a model tester, with rounds of 6 s.

**Cause.** A lane's window shrank after each request of 5 s or more, and every request takes a round. **Fix.** The limit is at least 2.5 rounds.

**Cost.** One read of the status for each run. **Test.** `TestWindowGrowsWhileEachRequestTakesARound`.
