# Open: a revoked access key reads the state of a validator that lost its disk

Script: `api-revoked-key-reads-while-catching-up`. A model tester found it.

**Symptom.** Until a validator with an empty or restored disk has applied a key's revocation again, that key reads `/metrics`, `/v1/diagnosis`, `/v1/versions` and `/v1/evidence`
over TLS. No route with payments answers.

**Cause.** Those routes are exempt from the read fence, because they explain why a validator does not catch up. The only registry that it has is the old one.

**Why it is open.** Such a validator cannot tell a revoked key from a current one, so the only fix is to refuse every key. That would end remote monitoring and diagnosis for
the whole of a sync or a recovery, for which `/metrics` is promised. That fix was not built. A list of monitoring keys in the configuration would allow both, and is a new feature.

**Test.** `TestKeyOfAnUnconfirmedRegistryReadsNothing`, expected to fail.
