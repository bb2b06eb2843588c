# A blocked audit log stopped revocations

Found by a model tester. Script: `connector-stalled-audit-log-blocks-revocation`.

**Symptom.** While a write of the audit log hung, a revoked token kept reading customer data, and `/readyz` was 200 although no payment could be signed.

**Cause.** One periodic task read the token file, the routing table and the keys, wrote the log's snapshot, and logged errors. Any blocked step stopped all. `Log.Err` knew only writes that had returned.

**Fix.** Each file has its own task, which does not wait for the logger. A write that has taken 10 s is an error until it returns.

**Cost.** A connector whose disk takes that long leaves the load balancer meanwhile.

**Tests.** `TestBlockedAuditLogDelaysNoRevocationAndEndsReadiness`, `TestBlockedLoggerDelaysNoRevocation`.

A model tester noticed that a blocked standard error froze `/readyz`, because the readiness check logged synchronously. It and the key refresh now log through a queue, which drops calls beyond 256 and is not drained at exit (`TestBlockedLoggerDoesNotFreezeReadiness`).
