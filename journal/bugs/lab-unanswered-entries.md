# The lab called unanswered transfers a loss of money

**Found by** a model tester, in runs of 127 and 197 validators near the host's limit. Besides `transfers_resolve`, the checker reported `money_conserved`: blocks had "entries that no
response accounts for".

**Cause.** The checker rebuilds a block from the positions that clients received. A transfer that was certified, but whose client never got an answer, left a gap that looked like an invented entry.
The replay also ended at the first such block, so no later result or balance was checked.

**Fix.**

- The audit looks up every transfer without a final answer, at or above the height at which the audit began. Up to that height, each has a position or a proven absence. So those blocks are
  rebuilt, compared with their certified roots and replayed, and any gap in them is really unexplained.
- For a gap that remains, the checker matches each entry with a transfer of its own that was sent, has no position, was not absent at that height and had not expired. An entry without one violates
  `money_conserved`. An entry with one violates `run_completed`, because nothing has verified it.

No history passes that failed before: every gap is still a violation, and a lookup is no outcome for `transfers_resolve`. An unanswered proposal, return, group or funding has no candidate, and so still counts against `money_conserved`.

**On real processes.** Eight validators on one core were offered 9,000 transfers/s for 25 s, and over 110,000 stayed without an outcome. The lab of 6024621 reported `money_conserved` for 54 blocks, from block 13 on.
This one reported none, and rebuilt and replayed every block up to 59. Three later blocks, certified during the audit, had 39 entries that may be unanswered transfers. The runs of 127 and 197 validators were not repeated.

**Cost.** One lookup for each unanswered transfer, only in a run that has already failed, and one bit for each transfer.

**Tests.** `TestEachRuleFailsOnItsDefect` alters a real history. Its five cases in `unanswered_test.go` compare the exact set of violated promises; one shows that a wrong balance after an unanswered transfer is now found.
Its case "entry of no known transfer" had injected an unanswered transfer. It now also records that transfer's absence. `TestAuditLooksUpEachUnansweredTransferAtItsHeight` covers the audit.
