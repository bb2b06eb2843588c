# Batches of mixed kinds took more memory than they were charged

Found by a model tester.

**Symptom.** In a halt, batches in which every second payment had `queue_until` took a connector to 1,141 MiB.

**Cause.** A transaction has one kind, so each change of kind starts another. Every payment was charged 2,048 bytes. These are the live bytes for each of 10,000 payments in a halt, from one run in virtual time:

| Batch | Live, before | Live, after | Charged, after |
| --- | --- | --- | --- |
| One account, sorted by kind | 1,675 | 1,895 | 2,050 |
| One account, alternating | 3,638 | 3,590 | 5,122 |
| Two payments of different kinds for each account | 10,084 | 10,115 | 15,872 |
| One payment for each account, alternating | 12,510 | 1,898 | 2,048 |

**Fix.** A change of kind within an account is charged. The payments of different accounts, which have no order, are sorted by kind, and so share transactions.

**Cost.** The budget holds fewer such batches.

**Test.** `TestEachTransactionOfAMixedBatchIsChargedOrShared`.
