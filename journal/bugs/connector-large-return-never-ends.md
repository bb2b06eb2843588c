# Large requests never completed

Found by a model tester. Scripts: `connector-large-return-never-ends`, `connector-rejected-list-never-returns`.

**Symptom.** At 40 ms from its validator, half of a pacs.004 of 5,000 returns stayed `PDNG` on every retry. `/v1/rejected` answered `overloaded` for ever after 1,000 large messages.

**Cause.** All reads of a request shared one timeout of 15 s, and a retry spent it on the same prefix. A pacs.028, a page of returns and the rejections had the same fault.

**Fix.** The reads of several payments end only once no lookup has had an answer for 15 s. A page that runs out of time or memory is shortened.

**Cost.** A large request can take longer than 15 s before `wait_ms` starts.

**Test.** `TestLargeRequestsCompleteAtAnyLatency`, `TestRejectedListShortensAPageThatExceedsTheBudget`.
