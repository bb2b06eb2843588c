# A recall named the wrong payment

Found by a model tester. A camt.056 with the `TxId` of a settled and of a reserved or queued payment was delivered as the recall of the settled one. It now gets `CH21`.
The cause, fix, cost and test are those of [the status request](instant-status-misses-queued-payment.md).
