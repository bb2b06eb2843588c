# A comment was a secret

Found by a model tester. Scripts: `connector-commented-secret`, `reports-token-comment`.

**Symptom.** In a file of bare secrets, `#OLDSECRET` and a line of `#` characters paid from every account without a limit.

**Cause.** `parseTokens` recognized comments only if some word of the file was shorter than a secret, so that a secret of ec07d0b could start with `#`.

**Fix.** A word that starts with `#` always begins a comment. In a file where 6024621 took it for a secret, it is also an error, so nobody loses access silently. A line of under 5 distinct characters, such as a separator, and a line of several words are no secrets either.

**Cost.** A secret that starts with `#`, or shares its line with another, needs an edit of the file.

**Test.** `TestOnlyAnUnambiguousLineGrantsAccess`.
