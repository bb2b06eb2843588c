# A halted validator accepted 167 MiB

- **Found by** a model tester (`dataplane-halted-validator-exceeds-queue-limit`): four firms in turn submitted to a halted validator, which promises a limit of 64 MiB. Its refusal had no `retry_after_ms`.
- **Cause.** The queue and the deferrals had 64 MiB each. In both, the first firm could take all of it, and each later one still got its share.
- **Fix.** They share one limit: 48 MiB for whoever comes first, and 16 MiB reserved by weight. The refusal states its retry delay.
- **Cost.** One firm alone is refused during a halt after 48 MiB instead of 64.
- **Test.** `TestHaltedValidatorAcceptsOneLimitForAllFirms`, which had 160 MiB without the fix. The script passes with and without `--control`.
