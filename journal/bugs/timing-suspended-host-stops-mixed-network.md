# A suspended host stops a mixed network

Script: `timing-suspended-host-stops-mixed-network`, by a model tester. A regression of the first version of ../decisions/agreed-clock.md.

**How it showed.** The host of the only upgraded validator, which the quorum needed, was suspended for 75 s. No payment settled for 5 minutes.

**Cause.** Its wall clock seemed to jump, and only upgraded peers could confirm a jump.

**Fix.** For a clock that is set, the time of a third of stake on any release confirms it, as under 0.5. It costs nothing.

**Test.** `TestSetClockFollowsAJumpToTheTimeOfAThirdOfEarlierReleases`.

**Unexplained.** In the first runs after the fix, all three variants, the control too, had no payment, on overloaded cores. No diagnosis named a clock. Seven later runs of the fixed code passed in 5 to 6 s, two with the same binary.
