# A read-only connector answered pending to decided retries

Found by a model tester.

**Cause.** A group was signed again although its legs had positions. A message's earlier `AM04` was confirmed with a marker before its latest attempt was read.

**Fix.** Without the key, a group is answered from its legs' entries. A failed confirmation matters only if the latest attempt is itself a rejection for insufficient funds, which also helps in a halt. There is no cost.

**Limit.** A group with a leg that the firm may not read gets 403 there: the own legs do not prove that the others are the stated ones.

**Test.** `TestConnectorWithoutAPaymentKeyAnswersEveryDecidedRetry`.
