# Transactions that could take no position were broadcast for minutes

Script: `api-dead-transactions-rebroadcast`. A model tester found it.

**Symptom.** 24 MB of transactions, each with one settled transfer and others that debit another firm, stayed queued, and their firm's payments were `rate_limited`.

**Cause.** `canTakePosition` took any unused ID for a new transfer, but execution also requires `MayDebit`. Each batch was built, evicted as obsolete, and built again.

**Fix.** `canTakePosition` applies that rule too. It costs nothing.

**Test.** `TestTransactionWhoseUnusedIDsDebitAnotherFirmIsDropped`.
