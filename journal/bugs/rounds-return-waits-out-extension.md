# After a crash loop, the next block waits out an extension

Script: `rounds-return-waits-out-extension`, by a model tester.

**How it showed.** A needed validator failed 31 starts. After the next one, a block took 20 s.

**Cause.** Its fence made period 32 fail, and a failed start had used up the one return that may suspend an extension.

**Fix and cost.** Those of rounds-restart-delays-short-rounds.md: a period that cannot succeed has no extension. The block took 2.9 s. A crash loop of a validator that no quorum needs still suspends nothing.

**Test.** `TestRestartOfANeededValidatorEndsALatePeriodAtItsTimer`.
