# A needed validator restarts with a slow clock after a long halt (partly open)

Script: `consensus-slow-clock-after-halt-stops-payments`, by a model tester.

**How it showed.** With 23% of stake down, a validator with 20% returned after 70 s with a clock 10 minutes slow. Nothing settled, and no diagnosis named the clock.

**Cause.** It follows the clocks of a third of stake only as far as certified blocks agree (core-one-slow-clock-stops-payments.md). After a start it knew only its head's timestamp, and not how long ago that was.

**Fix.** Its peers know. During a halt of over 30 s they answer each status request also with their elapsed time: the clock of their recent certified blocks, carried forward by the monotonic clock.
The value that a third of stake reaches includes an honest one, and no wall clock raises it, so it counts like the validator's own samples. It gets no allowance, which a wrong third could collect at every halt.
A validator reports what it has learned, so restarts one at a time during the halt lose at most 2.5 s (consensus-early-restarts-lose-halt-length.md). The first version missed that those validators then took the slow clock's dissent at their start; the start check now uses the value too.

| Option | Why not |
| --- | --- |
| A flag that the peer's clock has run since the last block | A running validator follows a jump of its wall clock after 5 minutes, and the flag cannot be passed on |
| A clock that is before the head's timestamp defers to any third of stake | Once ledger time has jumped ahead, every correct clock is such a clock, and a third could move it further |
| Proposers use the slow validator's time | Transfers that expired during the halt would settle, whenever a needed validator says so |

**Cost.** A second, short status reply for each request during such a halt. Commit 6024621 discards it, and counts it in `dovetail_consensus_dropped_messages_total` as `malformed`. It sends none, so a third of stake must have upgraded.

**What no rule can fix.** Under a third of stake ran through the halt, or learned its length from such a third. Take 60% of stake with clock `t`, a needed 20% with `t` minus 10 minutes, and all of them just started.
If the halt was long, the 60% are right and blocks must have time `t`. If it was 10 minutes shorter, the 20% are right, and such a block would move ledger time ahead for good, on the word of under two thirds of stake.
Every validator has the same inputs in both cases. So payments settle at the slow time for the 5 minutes of the start check's hold, and then stop until the clock is set or other stake returns. The validator's diagnosis names the clock.

**Tests.** `TestLedgerTimeAdvancesWithASlowClockAfterALongHalt`, `TestNeededValidatorMayStartWithASlowClockAfterALongHalt`, `TestBlockAheadOfTheLocalClockNeedsTheElapsedTimeOfAThirdOfStake`, `TestDiagnosisNamesASlowClockThatRefusesProposals`,
and for the protection `TestClocksOfUnderTwoThirdsThatAreAheadAfterALongHaltKeepLedgerTime`. Expected to fail: `TestLedgerTimeAdvancesWithASlowClockAfterAHaltWithoutValidators`, and for the limits in core-start-ahead-moves-ledger-time.md,
`TestTenthOfStakeCannotHoldLedgerTimeBack` and `TestCorrectClockThatStartsAfterTheStartCheckKeepsLedgerTime`.
