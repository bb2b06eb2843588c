# After a halt, a slow tenth sets a needed validator's clock back

Script: `rounds-slow-tenth-stops-payments`, by a model tester. A regression of 0.5.0.

**How it showed.** 11% of stake was 10 minutes slow. A needed validator restarted after a halt of 75 s, with a correct clock, and no payment settled for 5 minutes.

**Cause.** A tenth of stake with an earlier time overruled a declared clock, also against the 54% that had kept running.

**Fix and cost.** It copies the time of a third of stake, and nothing sets a clock back on a minority's word: ../decisions/agreed-clock.md. A payment settles 5.9 s after the restart.

**Tests.** `TestFalseClockReportsNeitherMoveLedgerTimeNorStopPayments`, `TestWrongClocksAtAStartMisdateNoBlock`.
