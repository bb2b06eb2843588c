# A valid `credential_process` was refused

Scripts: `reports-credential-process-syntax`.

- **Found by** a model tester.
- **How it showed.** A command without arguments, or with a quoted path, stopped the start.
- **Cause.** minio-go splits it at white space, and requires two words.
- **Fix.** It is split as by a shell, with `google/shlex`.
- **Cost.** A dependency. A literal quote or backslash must now be quoted.
- **Tests.** `TestCredentialProcessTakesQuotesAndNeedsNoArgument`.
