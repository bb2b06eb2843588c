# A validator's fast clock made a connector pay before FrTm

Found by a model tester, in the fix of [the connector's clock](field-connector-clock-rejects-instant-payments.md). No release has it.

**Symptom.** The firm's validator restarted with a clock 2 hours ahead, and a message settled an hour before its start.

**Cause.** The estimate of ledger time added `stale_ms`, which the validator derives from its wall clock, and the start was compared with that estimate alone.

**Fix.** The estimate adds only monotonic ages. `stale_ms` can only confirm the connector's clock. A start needs a certified timestamp, or both the block's age and the connector's clock.

**Cost.** A connector with a slow clock answers `PDNG` for up to a round and 2 s after a start.

**Test.** `TestNoAgeThatAValidatorReportsMovesAStartOrADeadline`.
