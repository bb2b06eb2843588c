# An invalid TLS file stopped a validator at a sync

- **Found by** a model's reading.
- **Symptom.** A running validator keeps its certificate while the files are invalid, as during a renewal. If it then loaded a checkpoint, it exited.
- **Cause.** A sync or a rebuild opens the listeners again, and each new listener read the files as at a start.
- **Fix.** A new listener takes over the previous one's certificate and its reloading.
- **Cost.** None. A start still needs valid files.
- **Test.** `TestSyncKeepsTheCertificateWhileItsFileIsInvalid`.
