# The second twins started after their fault had ended

`TestFaultyValidators` failed at times on a saturated host, with no packet of a second twin.

**Cause.** The fault's 3 s counted from its scheduled start, and included the copy of the disks and the start of two processes.

**Fix.** On one host, the fault lasts at least half of its duration from the first packet of a second twin. Where the twins start in time, nothing changes. The test and the checker's deadlines are unchanged.

**Test.** Three runs at once on one core, beside 8 busy loops: 3 of 6 failed this way before, and 0 of 9 after. One of the 9 failed in the final audit instead, whose requests timed out at 0.03 cores for a validator.
