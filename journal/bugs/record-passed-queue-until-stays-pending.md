# A message whose queue_until had passed stayed pending

Found by a model tester.

`CheckDeadline` called a passed deadline too near, and only the JSON route made an exception. The function now accepts it for every caller, so the payment is signed and the ledger's rejection is final. There is no cost.
`TestMessageWhoseQueueUntilHasPassedGetsAFinalStatus` shows it.
