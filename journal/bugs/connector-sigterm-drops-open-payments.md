# SIGTERM abandoned open payments

Found by a model tester. Script: `connector-sigterm-drops-open-payments`.

**Symptom.** Payments for which no request waited ended at once, some without a `finished` line.

**Cause.** The shutdown waited only for requests.

**Fix.** It also waits for open payments and groups, and for their audit records after the 5 s.

**Cost.** A shutdown can take the documented 5 s.

**Test.** `TestShutdownWaitsForPaymentsWithoutARequest`.
