# The reply to a request without TLS took the handshake worker

- **Found by** a model's reading.
- **Symptom.** None on a running server. The worker, which all strangers' handshakes share, stayed taken after the reply with status 400, until `net/http` happened to read the failed connection again.
- **Cause.** The reply went through the socket that starts a budgeted computation after each write of a handshake, and nothing finished that one.
- **Fix.** Commit bec77fb writes the reply to the socket below.
- **Cost.** None.
- **Tests.** `TestReplyToARequestWithoutTLSHoldsNoHandshakeWorker` reads only once, and fails without the fix. `TestHandshakesContinueAfterARequestWithoutTLS` covers the reply's content.
