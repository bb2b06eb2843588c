# Lowering an allowance undoes the refill (open)

- **Found by** a model tester, with `consensus-lowered-allowance-undoes-refill`.
- **Symptom.** A firm with a full bucket got `rate_limited` for 1,592 s after governance lowered its allowance.
- **Cause.** `Executor.loadAllowance` refills the whole time since the last charge at the current rate, and `set_allowance` does not store the refill so far.
- **Not fixed.** The counters are consensus state, and execution enforces the allowance. Storing the refill at `set_allowance` therefore needs a protocol version. No fix was attempted.
- **Test.** `TestLoweredAllowanceKeepsTheEarlierRefill` is expected to fail. With one more transfer before the proposal, the last transfer settles.
