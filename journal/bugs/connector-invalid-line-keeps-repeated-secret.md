# An invalid line left its secret active on another line

Found by a model tester. Script: `connector-invalid-line-keeps-repeated-secret`.

**Symptom.** An operator added a line to restrict a bare secret, left the first line, and made a mistake in the new one. The running connector logged the error, and the secret still paid without limits.
With a correct line, the secret would have got 401.

**Cause.** Only a line that could be parsed counted as a repetition of a secret.

**Fix.** No word of an invalid line, outside its comment, grants access, before or after that line. The mistake may have moved the secret, so every word counts.

**Cost.** None.

**Test.** `TestSecretOnAnInvalidLineGrantsNoAccessOnAnother`.
