# Waits for endings blocked a firm's feeds

**Symptom.** With 80 runs of `queue wait`, every feed and list of the firm got `rate_limited`. A model tester found it.

**Cause.** Each wait held one of the 64 permits for feeds and lists.

**Fix.** It holds none, like the wait for a position, and ends early under memory pressure in the same way. Its first form had [a regression](change-ending-waits-starve-validator.md).

**Test.** `TestWaitForAnEndingNeedsNoStream`.
