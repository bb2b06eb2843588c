# A wrong row of the state table stopped every start

**Found by** a model tester.

**Symptom.** One wrong bit with a valid checksum gave an exit or a panic at every start.

**Cause.** `ErrDamaged` from an execution never requested a rebuild, and the execution used a row's firm, priority and links as indexes without a check.

**Fix.** Both callers of the executor pass its error through `checkDerivedData`. A pending transfer must match its key, and its links must name loaded rows. A wrong value that passes those checks gives a header that differs from the certified one, which already rebuilds the index.

**Tests.** `TestNoWrongBitOfTheStateTableCrashesOrHangsAnExecution` changes three bits of each byte of every row. With all bits, it passed once in 15 s. `TestWrongRowOfTheStateTableRebuildsTheIndex` covers a proposal and a replay.

The scrub of the state table also followed that of the balances, which takes hours, so frequent restarts kept it from running. Both now start on their own. No test covers that schedule.
