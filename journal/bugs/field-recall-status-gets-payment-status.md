# A status request about a recall got its payment's status

Found by a model tester. A pacs.028 that named a refused or unsent camt.056 got `ACSC`. It now gets no `TxSts`.
The cause, fix, cost and tests are those of [the acknowledgment](instant-recall-acknowledgment-settles.md).
