# A later payment took the funds of a pending one

Found by a model tester. Script: `connector-batch-order-skips-pending`.

**Symptom.** The first payment of a batch was pending, the second settled, and the retry rejected the first for insufficient funds.

**Cause.** A payment that was pending before its signature was left out of the account's sequence.

**Fix.** It keeps its turn. After `unavailable`, the rest waits; if the account of a return could not be read, so does the rest of the request. After a cause of its own, such as a payee without a key, the rest proceeds while the funds cover it too. Always waiting would let one payee stop a payroll. A held payment is looked up, so a retry still gets its outcome.

**Cost.** One read of the balance for each step after a pending payment.

**Test.** `TestLaterPaymentDoesNotTakeTheFundsOfAPendingOne`.
