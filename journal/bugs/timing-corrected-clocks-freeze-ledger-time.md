# Ledger time stands still after slow clocks are corrected

Script: `timing-corrected-clocks-freeze-ledger-time`, by a model tester. A regression of the first version of ../decisions/agreed-clock.md.

**How it showed.** All validators started 10 minutes slow, and were corrected within seconds. Ledger time advanced 1 ms a block, and an expired transfer settled.

**Cause.** Every jump of a set clock had a hold of 5 minutes. Unsynchronized hosts near the head were also set without any confirmation.

**Fix.** A quorum's jump forward toward the head's timestamp counts at once, because ledger time is there already. Unsynchronized hosts wait. It costs nothing else.

**Test.** `TestLedgerTimeFollowsTheCorrectionOfClocksBeforeTheHead`.
