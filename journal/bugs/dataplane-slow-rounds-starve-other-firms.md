# Late rounds keep other firms' transfers deferred

Script: `dataplane-slow-rounds-starve-other-firms`, by a model tester.

**How it showed.** While a needed validator's slow link made every round late, transfers that were submitted at another firm's validator stayed `pending` for as long as that lasted.

**Cause.** Both ends of a deferral, the release after a steady interval and `maxDeferral`, waited for the end of the recovery. Each late round renewed the recovery.

**Fix.** During a recovery, deferrals age up to the end of the third latest late round. A halt is one late round, so its copies wait as before. Counting all blocks would release them in the middle of the drain.

**Cost.** If two more late rounds follow a halt, validators send their overdue copies together, which wastes bandwidth. While every round is late, such a transfer still waits about three rounds more than the firm's own.

**Test.** `TestDeferralEndsWhileEveryRoundIsLate`.
