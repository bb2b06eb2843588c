# The rest of a wrapped comment was a secret

Found by a model tester's reading.

**Symptom.** An email address or a path that an editor had wrapped from a comment onto its own line was a secret without limits. So was `;OLDSECRET`.

**Cause.** Any lone word of 22 characters is a bare secret.

**Fix.** A line is invalid if it starts with `;`, `//`, `--`, `/*` or `<!--`. So is a lone word directly after a comment that has a character outside base64, or two lowercase words between `-`, `_` or `/`.

That also refuses a password manager's secret there (`connector-released-files-stop-start`). A narrower rule, for email addresses and words between some marks, accepted Windows paths
(`connector-wrapped-windows-path-is-secret`). Model testers found both. The strict rule was restored, because its mistake is an error at the start, and the other's is access without limits.

**Cost.** A secret that starts so must be replaced. One with symbols or words needs an empty line between it and a comment.

**Limit.** A wrapped word that looks random, such as a commit's hash, cannot be told from a secret below its label, which released files have.

**Tests.** `TestOnlyAnUnambiguousLineGrantsAccess`, `TestRandomSecretMayFollowAComment`.
