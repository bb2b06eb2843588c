# A replay made a restarted validator ignore an honest sender

- **Found by** a model's review of the data plane, and listed under its limits. A relay replayed the last minute's small batches to a validator that had just started. That one charged them to their sender, and ignored it for some seconds.
- **Cause.** The replay filter is in memory, and the only other check allowed a minute for wrong clocks.
- **Fix.** A relayed broadcast from over 2 s before the start is ignored. Once the sender itself has sent a shard, the lowest such sequence replaces the start, so its clock may be wrong.
- **Cost.** For up to a minute after a start, the batches of a sender with a slow clock are fetched until it has assigned this validator a shard.
- **Left.** A sender whose clock is ahead can be replayed for that lead, until its first own shard.
- **Test.** `TestReplayToARestartedValidatorDoesNotSilenceTheSender` fails without the fix.
