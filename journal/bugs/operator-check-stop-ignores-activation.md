# `check-stop` ignored a scheduled activation

**Symptom.** With 19% of stake on the previous release and the next version scheduled, the stop of 16% was called safe. The ledger halted at that version's first height. A model tester found it.

**Cause.** The check read the current snapshot and the registry, but neither the pending version nor the snapshot between the two.

**Fix.** It checks all three snapshots, and with a scheduled version checks each again without the validators that lack it. That second check is skipped if every stopped validator lacks the version, since their upgrade needs the stop. It costs two requests.

**Test.** `TestStopDecision`.
