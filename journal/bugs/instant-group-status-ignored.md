# A pacs.002 with several groups lost their statuses

Found by a model tester.

**Symptom.** Payments that a payee accepted through `GrpSts` got `FF01` and timed out. `TxSts` `ACCP` in a group with `RJCT` settled.

**Cause.** The parser kept a group only if the message had exactly one.

**Fix.** A transaction has the group with its `OrgnlMsgId`. Groups with one ID and different statuses give none. There is no cost.

**Test.** `TestEachTransactionOfAnAnswerHasTheStatusOfItsOwnGroup`.
