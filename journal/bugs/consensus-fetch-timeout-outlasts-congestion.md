# A fetch's timeout outlasts the congestion

Script: `consensus-fetch-timeout-outlasts-congestion`, by a model tester. It was a regression from the fix in consensus-slow-link-never-catches-up.md.

**How it showed.** A needed validator fetched blocks over a link with 13 s of delay each way. The link failed, dropped its queue and returned with no delay. The ledger stayed halted for 30 s more.

**Cause.** A request's timer was set once, to one and a half slow round trips. The lost requests kept their slots and their part of the window until then.

**Fix.** A fetch with an open request has a timer at most 2 s ahead, and each expiry applies the present round trip.

**Cost.** One timer event in 2 s for each such fetch on a slow link.

**Test.** `TestLostRequestIsRepeatedSoonAfterTheRoundTripFalls`.
