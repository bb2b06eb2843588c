# A retry exited with 1 after an encryption error at a lagging validator

- **Found by** a model tester: `files-file-retry-exits-1-without-published-key` and `files-retry-exits-1-after-key-rotation`.
- **How it showed:** the rerun of a settled payment exited with 1, "nothing was sent", at a validator that had just been cut off and lacked a new encryption key.
- **Cause:** 4ac16e8 certified a marker only for a single transfer, and only for an unpublished key. Every encryption error depends on the validator's height, because the lookup that finds no earlier payment does.
- **Fix:** with `--id` or `--file`, every encryption error is followed by a marker, and the keys and earlier payments are read again. An error that remains gives status 1. A failed marker gives 5, and the message names both causes.
- **Cost:** one marker and one block of latency before such a refusal; a file's rows are looked up twice. `--dry-run` cannot sign a marker, so it reports what its validator has.
- **Test:** `TestEncryptionErrorAtALaggingValidatorDoesNotDenyAnEarlierPayment`.
