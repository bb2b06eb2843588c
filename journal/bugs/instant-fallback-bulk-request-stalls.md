# A bulk request stalled while its validator was frozen

Found by a model tester.

**Symptom.** Through fallbacks, 400 of 1,000 payments settled in 60 s. Release 0.4 took 16 s for all.

**Cause.** Before each transaction, `sendPrefix` waited 15 s for the status of a `--node`. The lookups of decided payments and of a chain's predecessors wait in the same way.

**Fix.** The version comes from [the cache](../decisions/connector-ledger-head.md). While that shows no answer for 3 s, a connector with fallbacks skips those lookups, and ends its other reads after 1 s without an answer. The script's 1,000 payments take 5.8 s.

**Cost.** Without the lookups there is no chain, so one transaction goes in each round. A chain without them could break the order of a retry. Each change of kind starts a transaction, so a tester measured 30 s for 400 payments, a tenth of them queueable, at 500 ms rounds. A request that starts in the first seconds of a freeze can still wait once.

**Test.** `TestFrozenValidatorDelaysNoKindOfPaymentThatFallbacksCarry`. `TestLargeRequestCompletesWhileOnlyTheStatusIsSlow` is for a first version, which gave a whole request 1 s.
