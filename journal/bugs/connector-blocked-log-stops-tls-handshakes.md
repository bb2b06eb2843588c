# A blocked standard error stopped TLS handshakes

Found by a model tester. Script: `connector-blocked-log-stops-tls-handshakes`.

**Symptom.** With a full pipe as standard error, one connection between the two writes of a certificate's renewal stopped every later handshake.

**Cause.** The failed reload was logged under the mutex that each handshake takes. A validator's TLS port has the same code. The index refresh and a broken statement also waited for the logger.

**Fix.** A goroutine logs the failed reload, one at a time. The other two use the connector's log queue.

**Cost.** Repeated warnings are dropped while the output is blocked.

**Tests.** `TestBlockedLoggerDelaysNoHandshake`, `TestBlockedLoggerDoesNotStopTheIndexRefresh`. The statement's call has none.
