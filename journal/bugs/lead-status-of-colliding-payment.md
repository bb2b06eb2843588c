# A forwarded payment answered for its previous leg

Found by a model tester.

**Symptom.** A firm forwarded a message unchanged, and got `AM04`, while the previous leg was still in its payer's queue. A pacs.028 with the shared references got the final `RJCT`. The previous leg then settled.

**Cause.** An own payment's status was final once no received payment matched, although one could still arrive.

**Fix.** An own payment whose sender is not its debtor's agent, and whose debtor's agent is not of this firm, has a previous leg. Its status is final only if the request has its position, or its receiver as `InstdAgt`,
or if the previous leg has arrived and differs. Otherwise it is `PDNG`. A request without a UETR or `DbtrAgt` cannot name a received payment, and is answered as before.

**Rejected options.** Requiring `DbtrAgt` would not help: both legs have the same one. Requiring `InstdAgt` in every request would refuse those about payments that the firm starts, whose UETR no earlier leg has.

**Cost.** A firm that sends for an agent outside the ledger needs `InstdAgt` or the position in its status requests.

**Test.** `TestForwardedPaymentDoesNotAnswerForAPreviousLegThatHasYetToArrive`. One row of `TestReceivedPaymentDoesNotGetTheStatusOfTheForwardedOne` asserted the old answer.
