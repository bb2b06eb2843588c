# A key rotation under load silences a validator for 12 s

- **Found by** a model tester, on real processes.
- **Cause.** Receivers checked a shard only against the key of their current snapshot. Shards in flight at the boundary counted as invalid, and their repetitions renewed the penalty.
- **Fix.** The next epoch's key is valid too, and so is the previous one for about 16 s of blocks.
- **Test.** `TestShardsOfTheAdjacentEpochsKeysAreValid`. The simulator has no epochs.
- **Cost.** A retired key can sign broadcasts for that much longer, which affects no vote. Around a rotation, an invalid shard costs two signature checks.
- **Not confirmed on real processes.** On a shared machine the tester's script passed and failed with and without a rotation. One run showed [another penalty](overrun-penalizes-honest-sender.md).

**Still open.** On 8 idle cores, `limit-key-rotation-stalls-sender` failed its one run after this fix, with a slowest transfer of 13.9 s, and its control passed. So a further cause remains, which no test shows yet.
