# A revoked token read and paid through open requests

Found by a model tester. Script: `connector-revoked-token-open-requests`.

**Symptom.** After new requests got 401, a long poll still returned a later payment with its customer data, and a payment whose body arrived late settled.

**Cause.** The token was looked up once, before the body and the wait.

**Fix.** It is looked up again after the body, before payments are accepted, and after each read of the feed. A changed token gets 503, because the request's checks used its earlier rules.

A statement still streamed to its end, which a model's reading found. The token is now looked up before its status line and each chunk, and a change breaks the connection.

**Cost.** Two more hashes of the secret for each payment request, and one for each chunk of a statement. Bytes in socket buffers still arrive.

**Tests.** `TestChangeOfATokenAppliesToItsOpenRequests`, `TestChangeOfATokenEndsItsStatement`.
