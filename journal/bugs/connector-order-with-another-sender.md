# Order is lost if another sender empties the account (fixed in protocol version 5)

Known from [connector-outcomes.md](../decisions/connector-outcomes.md). `TestOrderHoldsIfAnotherSenderEmptiesTheAccount` shows it. [predecessors.md](../decisions/predecessors.md) has the fix, and the rest of this note describes version 4.

**Symptom.** A request's payments from one account need several transactions, and the funds cover them all. That takes about 200 with customer data, or two of which one is a return or has a deadline.
If another sender empties the account while they are in flight, an earlier payment can be rejected although a later one has settled. Each outcome is true, and nothing is paid twice.

**Cause.** The ledger orders transfers only inside a transaction of 64 KiB. Only a certified block shows that one transaction precedes another.

## First attempt: one transaction in flight

The connector sent each account's next transaction only after the outcome of the last. To need fewer rounds, it packed consecutive returns, and payments with one deadline, into one transaction. That order is exact.

The figures are of one run each, with four real validators, 2 s rounds and a shared host. The requests ran together, each from its own funded account, and were repeated while pending.

| Request | Now | One in flight |
| --- | --- | --- |
| 500 JSON payments with customer data | 0.6 s | 4.6 s |
| 1,000 | 0.6 s | 8.2 s |
| 10,000 | 2.7 s | 98 s |
| 1,000, of which every 20th is a return | 2.6 s | 198 s, because a transaction has one kind of transfer |
| 5,000 in a pacs.008 | 3.0 s | 102 s |
| The same, with a deadline in 60 s | 3.0 s, all settled | **2,187 got the final `RJCT TM01`** |
| 5,000 in a pacs.004 | 4.8 s | 462 still pending after 316 s |

It was not kept. It rejects funded payments of a firm that has no other sender, which is worse than the bug. `TestLargeRequestsCompleteAtAnyLatency` also failed.

## Second attempt: one request to one validator

A test sent 40 transactions of 60 KB in order, in one request, to one of four validators in virtual time. In 11 of 20 such requests the positions were out of order, with no fault and no retry.

## Other options

| Option | Verdict |
| --- | --- |
| One in flight only if the funds are short | This is the present rule. No margin suffices, because another sender can take any amount |
| One in flight only for a few transactions | Slows every such request by a round for each, and leaves the bug in the larger ones |
| An atomic group | It is one transaction too. Its only condition on others is that an ID has no position, and order needs the opposite |
| Move the total to a reserve account, from which each transaction first takes its part | Exact in two rounds. But the connector's key cannot open an account, statements get entries that nobody ordered, and a crash leaves the money there |
| A transaction names its predecessor | Exact and fast, but a new protocol version. Not built |

No fix is left within the released protocol. A transfer's result depends only on its own transaction, its ID, its original and the accounts, so it cannot wait for another transaction. Two transactions that are
in flight together can therefore take either order, and the other sender can come between them. A connector must keep one in flight, which is the first attempt, or accept that.

## An underfunded request

One transaction in each round took 164 s for 100 messages with deadlines, and 92 s for 5,000 without.

| Option | Verdict |
| --- | --- |
| Predict every result, and send the settling payments and then the others | Two rounds, but wrong if a predicted payment is rejected for another cause, such as a closed account: a later one takes the funds that it leaves |
| Pass over each payment above the balance, which fails in any order. Send the others together while all are covered, or else in one transaction | Built in c5fa763, and removed. Exact only while the funds change only by this request. Equal amounts take two rounds. 5,000 uneven ones took 3 or 4 in 100 seeds, with a median of 4 |
| **Let payments with the same or distant deadlines share a transaction** | Exact. The 100 messages take 2 rounds |

With both, on a development network with 2 s rounds, three runs of each took 3.4 to 3.8 s and 3.6 to 4.0 s.

Passing over a payment was a second way into this bug, and needed no other sender. Any credit between the read of the balance and the block lets that payment settle, and it can then take the funds of an earlier, covered one:
`TestOrderHoldsIfFundsArriveAfterTheBalanceWasRead`. A busy account gets credits in every round, and 78705e4 promises order there. So the 5,000 take 45 rounds again.

A ledger rule could restore that speed: a transaction that takes positions only if all of its transfers are rejected, which the connector signs again without that condition otherwise. It does not help against another sender. Not built.

Sharing first split the payments of several accounts at the size limit, wherever that fell, so one account's were in two concurrent transactions. Each account now has its own.

A named predecessor would end both ways, but needs more than a field. If a transaction that precedes its predecessor is only skipped, the order of the second attempt above breaks most chains, and each break costs a round and a new broadcast.
If execution reorders a block instead, rows no longer follow their batches, which pruning and the parallel plan rely on. Reservations do not help, because a payment cannot draw on one.

## A message with an unknown agent stays pending

It has no final answer without a deadline, because another connector's routing table may list the agent. A certified rejection under its key would end it, but would also prevent the documented remedy of adding
the agent and sending it again. So it stays `PDNG`.
