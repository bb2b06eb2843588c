# The rest of a wrapped token was a secret

Found by a model tester. Script: `reports-token-wrapped-line`.

**Symptom.** The second half of an account list, or a named token's secret on its own line, paid without any restriction.

**Cause.** Each line was judged alone, and only one that started with `NAME=` counted as a continuation.

**Fix.** A line is no bare secret if it looks like an option or a part of a list, is indented after a named token, or follows an invalid named token. Such a line also disables the token that it may continue. Forbidding files with both kinds of token was rejected: the connector creates a bare secret, and operators append named ones.

**Cost.** A mistyped line in a running connector also disables the named token before it.

**Test.** `TestOnlyAnUnambiguousLineGrantsAccess`, `TestBareSecretMayFollowANamedToken`.
