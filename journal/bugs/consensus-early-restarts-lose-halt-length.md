# Restarts at the start of a halt lose its length

Script: `consensus-early-restarts-lose-halt-length`, by a model tester. It was a gap in the fix in consensus-slow-clock-after-halt-stops-payments.md.

**How it showed.** The five running validators of eight restarted one at a time in a halt's first 20 s. A needed one then started with a clock 10 minutes slow, and no payment settled.

**Cause.** Nobody reported an elapsed time in the first 30 s, so each restart lost the halt's length so far. The slow validator accepts only 5 s more than the reports.

**Fix.** The status request of a restart gets the report from a head age of 2.5 s. A validator that is itself recovering always sends it, so that successive restarts do not each lose 2.5 s.

**Cost.** Commit 6024621 counts these reports as `malformed` too, when it restarts during a short halt or together with other validators.

**Test.** `TestRestartsAtTheStartOfALongHaltKeepItsLength`.
