# A delayed validator's reads pass for current

Script: `core-delayed-link-reads-as-current`, by a model tester.

**How it showed.** With 15 s of inbound delay, balances that were 30 blocks old had no stale mark.

**Cause.** Late proposals give the same clock samples as a clock that is ahead, and the head's age used that correction.

**Fix.** A validator whose samples set it back by over 1 s probes its peers. A peer reads its clock after the probe left, so delay cannot make that clock seem earlier. The head's age uses the correction
only as far as a third of stake confirms it.

**Cost.** Such a validator sends up to 128 probes every 10 s. One whose clock is really ahead marks its reads until a third of stake has answered: up to a minute with 2,000 equal validators.

**Tests.** `TestOnlyAWrongClockMovesTheVerifiedTime`, `TestValidatorWithWrongClockIsCurrentAndTakesPayments`.
