# A connector's slow clock gave final rejections

Found by a model tester.

**Symptom.** With a clock 20 s slow, every instant payment got `RJCT TM01`.

**Cause.** The deadline came from `time.Now()`. So did the checks of stated deadlines, of a message's start and end, and of a group's expiry, the expiry of a marker, and the payee's filter for instant payments.

**Fix.** All of them use [the ledger's time](../decisions/connector-ledger-head.md).

**Cost.** One more status read every 2 s. A message that arrives within a commit's latency after its start gets `PDNG`. The day of a `daily_limit` still follows the connector's clock, because it names the audit file.

**Test.** `TestNoAnswerDependsOnTheClockOfAConnector`, for the payer and the payee, at three offsets.
