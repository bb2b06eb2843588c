# Clocks that start ahead move ledger time before a correct one has started

Script: `core-start-ahead-moves-ledger-time`, by a model tester.

**How it showed.** 80% of stake started an hour ahead, and the rest 4 s later. Every transfer then expired for an hour.

**Cause.** Only the replies of the restart procedure could contradict a new process's clock, and that ends 1.5 s after two thirds have replied.

**Fix.** A validator that is over 55 s ahead of its head keeps asking for 8 s, or until 90% of stake agrees. Meanwhile it proposes empty blocks that are 1 ms after their parent, which settle
nothing and move no time. It spaces those rounds by its monotonic clock: a model tester saw 22 in 8 s without that. Validators accept those at any age, and take no clock sample from them. Waiting without blocks would break the 10 s in which a stalled ledger must resume.

**Cost.** After a halt of over 55 s in which most validators restarted, payments resume 8 s later if 10% of stake stays down. Commit 6024621 refuses such blocks before period 8, and votes for the next proposal. With half of the stake on it, the first block took 2 to 11 s instead of 2, and the first with the present time no longer than that.

**What no rule can fix.** Correct clocks that start later than that look like stake that is down after a real halt, and the ledger must resume without it. Likewise 10% of stake that claims an
earlier time after a halt looks like the correct tenth, so it holds ledger time back for the 5 minutes in which wrong clocks may be corrected.

**Tests.** `TestCorrectClockThatStartsLateKeepsLedgerTime`, `TestPaymentsResumeAfterLongHaltWithAbsentStake`, `TestRoundsKeepTheirIntervalDuringTheStartCheck`.
