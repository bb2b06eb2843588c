# A needed validator restarts with a slow clock after a long halt (open)

Script: `consensus-slow-clock-after-halt-stops-payments`, by a model tester.

**How it showed.** With 23% of stake down, a validator with 20% returned after 70 s with a clock 10 minutes slow. Nothing settled, and no diagnosis named the clock.

**Cause.** It has no certified time to compare with, and sees what a correct validator sees when the others start ahead. See core-one-slow-clock-stops-payments.md.

**Not fixed.** Following the peers would give up the protection against clocks that start ahead, and a jump of ledger time cannot be undone. Status replies that say whether a clock has run since
the last certified block could cover the case in which the peers did not restart. That changes a message, and was not tried. The validator's diagnosis now names the clock.

**Tests.** `TestDiagnosisNamesASlowClockThatRefusesProposals`. Expected to fail: `TestLedgerTimeAdvancesWithASlowClockAfterALongHalt`, and for the limits in core-start-ahead-moves-ledger-time.md,
`TestTenthOfStakeCannotHoldLedgerTimeBack` and `TestCorrectClockThatStartsAfterTheStartCheckKeepsLedgerTime`.
