# Validators replaced each other's large segments

Scripts: `review-large-segment-overwritten`.

- **Found by** a model tester.
- **How it showed.** From 16 MiB, each validator of a firm replaced the object that another had verified.
- **Cause.** minio-go omits `If-None-Match` from the completion of a multipart upload.
- **Fix.** `S3.putParts` makes the three kinds of request itself, and aborts an upload that loses.
- **Cost.** None.
- **Tests.** `TestConditionReachesTheRequestThatStoresAnObject`.
