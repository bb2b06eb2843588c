# A connector with a revoked payment key stayed ready

Found by a model tester.

**Symptom.** Every payment was `pending` with `unauthorized_key`, while `/readyz` was 200 and no alert fired.

**Cause.** `checkLedger` never compared the payment key with the registry.

**Fix.** It does, with the latest read. While no `--node` answers, that is the fallbacks', and a key that none of them lists fails `/readyz`. A first fix used only a `--node`'s registry, and missed a revocation during its outage. There is no cost.

**Tests.** `TestConnectorWithoutACurrentPaymentKeyIsNotReady` and `TestFrozenValidatorDelaysNoKindOfPaymentThatFallbacksCarry`.
