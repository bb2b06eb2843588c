# An answer or recall in another firm's envelope took effect

Found by a model tester.

**Cause.** `checkHeaderAgents` applied only to payments and returns.

**Fix.** `Fr` is checked for every message that can have an effect. For a pacs.002, camt.056 or camt.029, `To` is compared with the other firm of the payment that it names. A mismatch gets 400, and nothing of the message is sent. There is no cost.

**Test.** `TestEnvelopeOfAnotherFirmHasNoEffectForAnyKindOfMessage`.
