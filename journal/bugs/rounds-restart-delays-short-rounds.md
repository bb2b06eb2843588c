# One restart of a needed validator delays payments by 19 s

Script: `rounds-restart-delays-short-rounds`, by a model tester. A regression of 0.5.0.

**How it showed.** With 30% of stake down and rounds of 250 ms, a validator with 30% restarted. The next four blocks each took over 3 s.

**Cause.** Its fence covers period 0 of three pipelined rounds. Its timeout votes are under a third of stake, so the others waited for their timers.

**Fix.** Every validator gets the restart's status request, and so knows the fence. If fenced and silent stake reach a third, it times out at once in periods 0 and 1, and later without ticks or an extension.
The slowest payments took 2.5 to 4.8 s.

Counting timeout votes instead, by reasoning, would help only small networks: those votes reach only collectors.

**Cost.** Faulty stake that claims restarts while enough other stake is silent ends two periods sooner than it could by not voting.

**Tests.** `TestRestartOfANeededValidatorEndsOnlyItsFencedPeriods`, `TestRestartOfAValidatorThatNoQuorumNeedsEndsNoPeriod`, `TestRestartOfANeededValidatorCostsNoTimer`, `TestRestartOfANeededValidatorWaitsOutNoTimer`.
