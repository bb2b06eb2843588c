# The manual's upgrade loop never ended for an observer

**Symptom.** The last step of an upgrade waited for the word "voting", which an observer never prints. A model tester found it.

**Fix.** The loop also accepts an observer that has caught up.

**Test.** `TestDevnetObserverServesCommandsConsoleAndMetrics` applies the manual's pattern to the status of both roles.
