# An `EventSource` stopped for good during a checkpoint sync

**Symptom.** A reader that reconnected while its validator loaded a checkpoint got status 503, after which a standard `EventSource` never retries. A model tester found it.

**Cause.** The stand-in server had its own code for problems, without the rule for event streams.

**Fix.** Both servers use `call.writeProblem`. It costs nothing.

**Test.** `TestOnlyTheOwnerReadsMetricsWithoutALedger` now opens an event stream too.
