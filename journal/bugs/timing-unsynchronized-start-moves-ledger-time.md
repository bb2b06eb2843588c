# Clocks that start ahead for 90 s move ledger time

Script: `timing-unsynchronized-start-moves-ledger-time`, by a model tester. A regression of the first version of ../decisions/agreed-clock.md.

**How it showed.** Ledger time jumped an hour in three cases: all hosts were unsynchronized; 75% restarted ahead beside 25% that kept running; 35% was ahead and 35% slow.

**Cause.** Each wait ended after a minute, and a clock before the head counted for any later time.

**Fix.** A start needs a synchronized tenth again. A synchronized tenth that disagrees holds it for 5 minutes, and slow clocks support no time far from the head.

**Cost.** A network without a synchronized tenth waits after a full restart, as under 0.5. After a long halt of over two thirds, a faulty tenth can delay payments by 5 minutes. Both have the inputs of the cases above.

**Tests.** `TestClocksThatStartAheadForMinutesKeepLedgerTime`, `TestWaitForTheWallClockGrowsWithItsDoubts`.

**Failed attempt.** A hold of 5 minutes also before block 1 let faulty stake delay a launch beyond the limits of three tests. There it is 1 minute.
