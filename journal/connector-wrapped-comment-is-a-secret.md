# The rest of a wrapped comment was a secret

Found by a model tester's reading.

**Symptom.** An email address or a path that an editor had wrapped from a comment onto its own line was a secret without limits. So was `;OLDSECRET`.

**Cause.** Any lone word of 22 characters is a bare secret.

**Fix.** A line is invalid if it starts with `;`, `//`, `--`, `/*` or `<!--`. So is a lone word directly after a comment that is an email address, or has two lowercase words between marks such as `-`, `/` and `.`.
A first version refused every character outside base64 there, and so a password manager's secrets. A model tester found that (`connector-released-files-stop-start`).

**Cost.** A secret that starts so must be replaced. One made of words needs an empty line between it and a comment.

**Limit.** A wrapped word that looks random, such as a commit's hash, cannot be told from a secret below its label, which released files have.

**Tests.** `TestOnlyAnUnambiguousLineGrantsAccess`, `TestRandomSecretMayFollowAComment`.
