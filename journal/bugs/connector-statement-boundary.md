# Consecutive statements repeated a block

Found by a model tester. Script: `connector-statement-boundary`.

**Symptom.** A statement from the previous one's `ToDtTm` repeated that one's last entries, and the balances did not join.

**Cause.** An open-ended statement stated its last block's timestamp as `ToDtTm`, which is excluded everywhere else.

**Fix.** It ends 1 ms after that block. Timestamps increase strictly, so no later block falls inside.

**Cost.** `ToDtTm` and the header's time are 1 ms later.

**Test.** `TestConsecutiveStatementsShareNoEntry`.
