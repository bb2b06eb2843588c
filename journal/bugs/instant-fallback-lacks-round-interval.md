# Fallbacks carried no first reservation or queued payment

Found by a model tester.

The round interval was read from a `--node` on first use, so those payments stayed `pending` for the whole outage, with `/readyz` at 200.
It now comes from [the cache](../decisions/connector-ledger-head.md), without which a connector is not ready through its fallbacks. There is no further cost. `TestFrozenValidatorDelaysNoKindOfPaymentThatFallbacksCarry` shows it.
