# The promise check missed resubmissions and shared references

Found by a model tester. It covers `known-rejected-then-settled`, `connector-return-ignores-position`, `connector-return-of-other-message` and `connector-status-of-incoming-payment`.

**Symptom.** The connector workload had no violation on 6024621.

**Cause.** Each of its payments had its own UETR, and none was resubmitted.

**Fix.** A second workload runs beside it, with three other firms. Its payer has one connector at each validator, so each partition cuts some off. With seed 1 and 60 s, 6024621 has 708 violations: 8 settlements after a rejection without another request, 256 rejections after a settlement, 301 wrong returns and 143 wrong statuses. The fixed connector has none with seeds 1 and 7.

**Cost.** Nine more connector processes in that run.

**Test.** The rules `connector_references` and `connector_resubmissions`, and `connector-rules.test.ts`.
