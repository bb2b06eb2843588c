# The clock alert could not fire for an observer

**Symptom.** An observer needs a synchronized clock, but exported no `dovetail_clock_synchronized`. A model tester found it.

**Cause.** The gauge was among the metrics of consensus.

**Fix.** Both roles export it, and an observer accepts `trust_clock`, which the alert's remedy names. It costs nothing.

**Test.** `TestDevnetObserverServesCommandsConsoleAndMetrics`.
