# Ready after a restart on fallbacks

Found by a model tester. Script: `connector-restart-on-fallback`.

**Symptom.** A connector that started while its own validator was down reported ready, and completed no payment.

**Cause.** A reachable fallback counted as ready, but the keys and the first trusted header come only from an own validator.

**Fix.** A fallback counts only after an own validator has answered.

**Cost.** A load balancer sends such a connector nothing until then.

**Test.** `TestConnectorThatStartsOnFallbacksIsNotReady`.
