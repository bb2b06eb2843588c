# Lowering an allowance undid the refill

- **Found by** a model tester, with `consensus-lowered-allowance-undoes-refill`.
- **Symptom.** A firm with a full bucket got `rate_limited` for 1,592 s after governance lowered its allowance. A raised allowance refilled the past in the same way.
- **Cause.** `Executor.loadAllowance` refills the whole time since the last charge at the current rate, and `set_allowance` did not store the refill so far.
- **Fix.** In protocol version 4, a block that changes a firm's allowance stores that bucket's counters, refilled at the previous rate. It has no other rule.
- **Rejected.** A correction outside consensus: the firm's next charge stores the wrong refill in the state hash, execution skips the firm from it, and a checkpoint has no earlier rate to correct it with.
- **Cost.** A protocol version. A network has the bug until it activates version 4, and verifiers and connectors must be upgraded before that. New networks start with it, so programs of 6024621 cannot verify them or connect to them as a connector.
- **Tests.** `TestLoweredAllowanceKeepsTheEarlierRefill`, which also holds version 3 to its released behavior, and `TestRaisedAllowanceRefillsOnlyFromTheChange`.
