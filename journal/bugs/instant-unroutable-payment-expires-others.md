# Pending transactions made the instant payments of their message expire

Found by a model tester.

**Symptom.** With 20 unknown agents among 200 transactions, 126 of the 180 valid instant payments got a final rejection.

**Cause.** `sendSequence` ended each prefix at the next pending transaction and waited a round, also if the funds covered everything. A reservation's deadline was set before those waits.

**Fix.** A prefix passes pending transactions while the funds cover them too. An instant payment gets its deadline when it is signed, which also covers the waits for another request's payment and for a resubmission's marker.

**Cost.** None measured. The balance is read once for the prefix, where it was read once after each pending transaction.

**Tests.** `TestPendingTransactionsDelayNoFundedOneOfTheirMessage` and `TestWaitInTheConnectorTakesNoneOfAPayeesTime`.
