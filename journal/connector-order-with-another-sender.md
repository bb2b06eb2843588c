# Order is lost if another sender empties the account (open)

Known from [connector-outcomes.md](connector-outcomes.md). `TestOrderHoldsIfAnotherSenderEmptiesTheAccount` shows it, and is expected to fail.

**Symptom.** A request's payments from one account need several transactions, and the funds cover them all. If another sender empties the account while they are in flight, an earlier payment can be rejected
although a later one has settled. Each outcome is true, and nothing is paid twice.

**Cause.** The ledger orders transfers only inside a transaction.

| Option | Verdict |
| --- | --- |
| One transaction in each round | Exact. By calculation, 10,000 payments with customer data take 50 rounds, and 5,000 returns take 2.8 hours instead of seconds. Not built |
| One request to one validator | A retry or a failover reorders its transactions |
| A transaction names its predecessor | Exact and fast, but a new protocol version. Not built |

## A message with an unknown agent stays pending

It has no final answer without a deadline, because another connector's routing table may list the agent. A certified rejection under its key would end it, but would also prevent the documented remedy of adding
the agent and sending it again. So it stays `PDNG`.
