# A revoked access key read the state of a validator that lost its disk

Script: `api-revoked-key-reads-while-catching-up`. A model tester found it.

**Symptom.** Until a validator with an empty or restored disk had applied a key's revocation again, that key read `/v1/diagnosis`, `/v1/versions` and `/v1/evidence`
over TLS, and `/metrics` if it was of the validator's firm. No route with payments answered.

**Cause.** Those routes are exempt from the read fence, because they explain why a validator does not catch up. The only registry that it has is the old one.

**Fix.** While the validator is catching up or loading a checkpoint, they answer only on the listener without TLS. The files in `deploy` configure and scrape that one.
A first fix still trusted the keys of the validator's own firm. No narrower rule exists: a header commits to no single key, and a restored disk looks like any other restart.

**Cost.** Nobody can diagnose or scrape a validator over TLS while it answers `catching_up`, as it also does after a fork or with too old a release. A remote Prometheus server then reports it as down.
A validator with TLS and no `operator_address` needs that setting and a restart first, which the refusal names.

**Tests.** `TestKeyOfAnUnconfirmedRegistryReadsNothing`, `TestOnlyALocalUserReadsMetricsWithoutALedger`.
