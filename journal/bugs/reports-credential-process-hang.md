# A blocked `credential_process` disabled the archive

Scripts: `reports-credential-process-hang`.

- **Found by** a model tester.
- **How it showed.** After one blocked refresh, archived reads and uploads failed until a restart.
- **Cause.** minio-go runs the process without a timeout, under the mutex of every request.
- **Fix.** `credentialsFile` runs it, and kills its process group after 30 s.
- **Cost.** A process must end within 30 s.
- **Tests.** `TestBlockedCredentialProcessIsEndedAndRunAgain`.
