# An idle feed kept returning to a frozen validator

**Found by** a model's reading. With one of two validators frozen, `FollowFeed` saw nothing for 6 s of every 11. `WaitForEnding` did the same, and both moved the client's submissions too.

**Cause.** Each wait without a result moved to the next validator, in case this one was cut off. **Fix.** It moves only if the wait showed no new block.

**Cost.** Leaving a validator that is cut off can take two waits instead of one. **Test.** `TestIdleFeedLeavesOnlyAValidatorWithoutNewBlocks`.
