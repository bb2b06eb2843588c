# A slow validator made an observer unavailable

**Symptom.** With a round trip of 200 ms to its first validator and 250 ms rounds, an observer fell further behind in every round, and never used its fast second validator. A model tester found it.

**Cause.** A download left a validator only after an error, which took 5 s. It also chose its validators once, so one that claimed a block early could hold it for that long.

**Fix.** A download for the next block also goes to the next validator after 50 ms, and any other after 500 ms. That includes a validator that reports the block meanwhile. One that is overtaken is asked last for 10 s.

**Cost.** At most 2 of 16 concurrent downloads have duplicates, which bounds the waste on a saturated link.

**Tests.** `TestFaultyValidatorsDelayOnlyTheFirstDownloads`, `TestDownloadUsesAValidatorThatReportsTheBlockAfterItsStart`.
