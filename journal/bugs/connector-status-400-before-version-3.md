# Status 400 for a message that ec07d0b pays

Found by a model tester. It was known from [payment-review.md](../measurements/payment-review.md), and has no script.

**Symptom.** Before protocol version 3, a document with over 64 attributes, a long namespace or a colon in a name got status 400, while a connector of ec07d0b could settle it.

**Cause.** Those limits of the parser are newer than that release.

**Fix.** Until version 3 such a document gets 503, with the advice to correct it and keep its key.

**Cost.** None.

**Test.** `TestDocumentThatAReleasedConnectorMayPayIsNoClientError`.
