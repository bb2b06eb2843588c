# One false height from a fallback kept a connector unready

Found by a model tester.

**Symptom.** After one status with height 10^9, `/readyz` was 503 in every outage of the own validator, although payments settled.

**Cause.** The monitor read the fallbacks through a client, which demands the greatest height that it has seen. The keyring's readers of the registry had the same mistake.

**Fix.** Package `fallbacks` reads them without state, and concurrently. There is no cost.

**Test.** `TestFalseHeightOfAFallbackHasNoLastingEffect`.
