# After a halt, a slow tenth dates new blocks before it

Script: `rounds-slow-tenth-backdates-blocks`, by a model tester.

**How it showed.** All validators restarted after 90 s, 11% of stake with a clock 10 minutes slow. A transfer that had expired 81 s before its first submission settled.

**Cause.** That of rounds-slow-tenth-stops-payments.md: the correct clocks were set back to the head's timestamp.

**Fix and cost.** A minority can only delay the start, and not even that if its clock precedes the head: ../decisions/agreed-clock.md.

**Tests.** `TestWrongClocksAtAStartMisdateNoBlock`, `TestWaitForTheWallClockGrowsWithItsDoubts`.
