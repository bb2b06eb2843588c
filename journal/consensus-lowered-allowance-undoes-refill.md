# Lowering an allowance undoes the refill (open)

Script: `consensus-lowered-allowance-undoes-refill`, by a model tester.

**How it showed.** A firm with a full bucket was `rate_limited` for 26 minutes after governance had lowered its allowance.

**Cause.** `Executor.loadAllowance` refills the whole time since the last charge at the current rate, and `set_allowance` does not store the refill so far.

**Not fixed.** The counters are consensus state, so storing the refill needs a protocol version. That was not tried.

**Test.** `TestLoweredAllowanceKeepsTheEarlierRefill` is expected to fail.
