# The diagnosis showed the amount of another firm's funding

**Symptom.** Once a settlement agent had used 90% of its daily limit, any member read the exact remainder in `/v1/diagnosis` and `/v1/status`. The difference of two reads was one funding. A model tester found it.

**Cause.** Every caller got the same resources. A low allowance showed a firm's number of transfers in the same way.

**Fix.** Both resources name the firm whose payments they count. They go only to callers with access to that firm, and to the node's owner, who has them in the metrics. It costs nothing.

**Test.** `TestDiagnosisHasAFirmsResourceOnlyForThatFirmAndTheOwner`.
