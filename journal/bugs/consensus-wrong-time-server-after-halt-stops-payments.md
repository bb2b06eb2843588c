# A needed validator's wrong time server stops payments after a halt

A known issue of 0.5.0, first found by a model tester.

**How it showed.** After a halt of over a minute, a needed validator started 10 minutes slow, on a host that reported a synchronized clock. It refused every block with the true time.

**Cause.** The kernel's flag outranked all peers.

**Fix.** The validator copies the time of the third of stake that kept running, whatever its kernel reports: ../decisions/agreed-clock.md.

**What no rule can fix.** If under a third kept running, the ledger waits until the clock is corrected, and each side's diagnosis names the other.
It also still waits if under a tenth of stake is synchronized: see timing-unsynchronized-start-moves-ledger-time.md.

**Tests.** `TestNeededValidatorMayStartWithAWrongTimeServerAfterALongHalt`, `TestLedgerWaitsUntilDisagreeingClocksAreCorrected`, `TestDiagnosisNamesTheClocksThatDisagreeAfterARestart`.
