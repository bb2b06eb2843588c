# TypeScript's `getEnding` never returned from a wait above 15 s

**Found by** a model tester. **Cause.** Each attempt had a fixed timeout of 15 s. **Fix.** It grows with `wait_ms`.

**Cost.** None. **Test.** `the timeout of a request includes its wait`.
