# A crash loop halts a slow quorum

Script: `consensus-restart-loop-halts-slow-quorum`, by a model tester.

**How it showed.** A needed validator had an 11 s `fsync`, and another with 31% of stake was killed just after each start. No block came for minutes.

**Cause.** Each start announces a return. Every 45 s that suspended the extension for 15 s and cleared its estimate, and the other 30 s did not suffice to measure it again and complete a period.

**Fix.** Each return of a validator doubles the interval until its next one counts, up to 16 times. Ten minutes without one reset that. The limit applies to faulty stake too.

**Cost.** When a validator finally stays up after several returns, a period that cannot succeed may wait out its extension, for at most a minute.
The first returns still count, so the first block took 179 s, against 69 s with that validator down. The next took 77 s, as without the loop.

**Test.** `TestCrashLoopDoesNotHaltASlowQuorum`.

## The backoff also ignored a validator that had voted

Script: `consensus-ignored-return-delays-resumption`, by a model tester. A regression of 615de40.

**How it showed.** After a validator's second outage within minutes, 74% of stake was healthy but certified no block for 63 s.

**Cause.** Every start doubled the interval, also an ordinary one, and only ten minutes without a start reset it.

**Fix.** A validator's commit vote in a certificate from periods 0 to 3 resets its doublings. The limit by its share of stake stays.
That alone failed the crash loop's script again, whose pass had depended on the doubling from the validator's first start. So ignored returns now double the interval too, and its first block takes 179 s as before.

**Cost.** Faulty stake that signs each block can repeat its first few suspensions in each round of a slow quorum. Within a round the interval still doubles, and a late, empty block resets nothing.

**Test.** `TestCommitVoteResetsTheBackoffOfReturns` and `TestIgnoredReturnsDoubleTheInterval`.

## Failed starts delay a real return

Script: `consensus-failed-starts-delay-resumption`, by a model tester. It is a cost of ad82ed9, which made ignored returns double the interval.

**How it showed.** A validator was in a crash loop for 35 s while the quorum needed a slow one, whose disk then hung. It started normally 80 s later, and the first block took 23 s, against 2.7 s without the loop.

**Cause.** The failed starts doubled its interval to 180 s, so its return suspended nothing. Its fence keeps it from voting in that period, whose extension the others wait out, for at most a minute.

**Fix.** [Tick votes](../decisions/tick-votes.md) replaced the measured extension and the doubling. `TestLedgerResumesWhenAValidatorReturnsAfterFailedStarts` tests it.
