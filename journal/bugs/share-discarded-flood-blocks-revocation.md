# A flood that builds discard blocks every operation

- **Found by** a model tester, on real processes, in [the sender's new check](limit-stale-backlog-penalizes-validator.md) of the receivers' limits.
- **Symptom.** A member alternated large transactions that had just expired with valid transfers. A revocation at that validator was pending after 30 s.
- **Cause.** A large cut may use the tokens of small batches down to a quarter, and a small one down to half. Each large cut shrank in its build and took a token, so an operation never had enough.
- **Fix.** After a build has shrunk, the next cut counts as small. Operations then come first. The revocation settles in 1 s.
- **Test.** `TestOperationIsCutBesideAFloodThatBuildsDiscard`. **Cost:** such a flood slows that validator's transfers to the rate of small batches, as before.
