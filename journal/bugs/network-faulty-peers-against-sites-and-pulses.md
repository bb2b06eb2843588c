# Faulty peers against site passes, deferred checks and pulses

A review of the speed changes found these by reading. None was released, and none affected safety.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A validator dropped an honest sibling's votes and passes | Passes counted against the distributor's limit of 10,000 frames. In a site of eight, one origin's budget admits 1,800 short ones, so six faulty origins exhausted it | A whole message counts only against its origin | `TestPassesOfFaultyOriginsDisplaceNoOtherMessage` |
| A faulty sibling could send 20,000 consensus messages a second, instead of 300 | The same shared limit | The same | `TestOwnMessagesOfASiblingHaveTheLimitOfConsensus` |
| The sending rate could never rise again | A pulse without a verdict replaced no peer. Once four of the seven sampled peers withheld their pongs, they stayed | It replaces the oldest | `TestPulsesWithoutAVerdictReplaceTheSample` |
| A validator served no repair, and suspected nobody | The payload's digest omits the padding, so a sibling could damage it in a shard with a deferred check | Padding that is not zero takes the full check | `TestDamagedPaddingOfADeferredShardIsNamed` |

**Sparse coefficients are sound.** Multiplied by the cofactor, an invalid signature leaves a nonzero point of prime order. For fixed other coefficients, one residue of its own cancels that.
The coefficients are distinct integers below the group order, drawn uniformly after the input is fixed, from sets of 2^128.4, 2^128.8 and 2^133.2. Their form does not matter.

**The hint's check is the library's again.** The project's own curve equation saved 0.07 of 4.00 µs a signature (`BenchmarkVerifyBatch/hinted/1024`, medians of six alternating runs), which does not justify it.
