# A failing `credential_process` stopped validators

Scripts: `storage-archive-credentials-stop-validator`, `reports-credential-process-start`.

- **Found by** a model tester.
- **How it showed.** Validators that restarted during an outage of the issuer exited, which halted the ledger.
- **Cause.** The start ran the process, and its failure was fatal.
- **Fix.** The start only parses the file. The process runs for requests, and its failure is an outage of the archive.
- **Cost.** A mistyped program shows as `dovetail_archive_failing`, and not at the start.
- **Tests.** `TestFailingCredentialProcessFailsOnlyRequests`.
