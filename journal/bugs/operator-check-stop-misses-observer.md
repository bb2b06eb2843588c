# `check-stop` left an observer without a validator

**Symptom.** An observer named its validators by DNS name, and the inventory by address. Stopping both was called safe. A model tester found it.

**Cause.** URLs were compared as text, and an unknown one counted as unaffected.

**Fix.** An observer's diagnosis has each validator's ID, and the check matches either. A validator that it cannot identify counts as stopped. It costs nothing.

**Test.** `TestStopDecision`.
