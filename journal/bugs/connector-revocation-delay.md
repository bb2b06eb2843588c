# A silent validator delayed a revocation

Found by a model tester. Script: `connector-revocation-delay`.

**Symptom.** A revoked token paid 15 s later while the own validator was paused.

**Cause.** The reload of the files also waited for the registry, and its interval started after that.

**Fix.** The registry has its own loop, and each loop runs on a ticker.

**Cost.** None.

**Test.** `TestSilentValidatorDelaysNoRevocation`.
