# Fallbacks carried data to a replaced key

Found by a model tester. Script: `connector-fallback-stale-key`.

**Symptom.** With its own validator down, a connector encrypted to a key that the payee had replaced, without a time limit.

**Cause.** The published keys had no maximum age, and only own validators were asked.

**Fix.** Keys encrypt for 10 s after a read of the registry. Fallbacks can renew that, but cannot introduce a key: one that shows another key stops payments with customer data to that firm. A plain time limit would have ended all such payments through fallbacks after 10 s.

**Cost.** The registry is read every 4 s instead of 10 s. A lying fallback can delay payments during an outage, or hide a rotation if no other fallback answers.

**Test.** `TestFallbackCarriesNoDataToAReplacedKey`.
