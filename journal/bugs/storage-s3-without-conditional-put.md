# A service without conditional writes never archived

Scripts: `storage-s3-without-conditional-put`.

- **Found by** a model tester.
- **How it showed.** The service answered 501 to `If-None-Match`, and the floor stayed 0.
- **Cause.** Every new object had the header.
- **Fix.** After a 501, the request is repeated without it. The read-back does not depend on it.
- **Cost.** On such a service, a small object is sent twice, and two validators can both upload one.
- **Tests.** `TestConditionReachesTheRequestThatStoresAnObject`.
