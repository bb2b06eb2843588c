# Loss of the path, or of a full link

**Problem.** After a heal onto a path with 8% of loss, a shard's two hops lose 15%. That counted as congestion until the capacity had been at its floor for five turns, and the memory of a congestion then added 8 s.

**Rule.** During a backlog, a delivery ratio that differs from the calm one by over 5% replaces it, once the sent rate has been low for 4 s: at the floor, or at 80% of the congested load. The memory of the congestion ends with it.
That replaces the samples of the turns at the floor.

**Method.** `TestStudyPathChange -paths`: 12 validators of three firms on 250 Mbit/s, 4,000 transfers/s, and a halt of 15 s. Each figure is one seed's drain, in seconds. The last column is `-study small-uplinks`, whose loss is congestion.

| Variant | 8% of loss | An MTU of 1,280 | Full links |
| --- | --- | --- | --- |
| A clean path | 10, 12, 10 | | |
| Before | 21, 20, 20, 21, 18, 20 | 12, 16, 14 | 26, 26, 28, 24, 24, 29, 24, 26, 24 |
| After 0.5 s of loss at a low load | 15, 15, 16 | | 30, 26, 47 |
| After 2 s at a low sent rate, from 2.5% | 15, 17, 15 | 12, 16, 14 | 24, 26, 45, 24, 24, 27 |
| After 2.5 s, from 5% | | | 24, 26, 42, 24, 24, 29, 24, 30, 28 |
| After 4.5 s, of which a halt may be part | 13, 17, and one late outlier | 12, 16, 14 | As before, in all nine |
| **After 4 s,** with the higher floor of [short-queues.md](short-queues.md) | 13, 17, 15 | 12, 16, 14 | 24, 26, 26, 24, 24, 29 |

- A shorter wait mistakes a full link for the path, because its loss still shows 3 to 4 s after the load has fallen.
- The rate that arrives cannot be the test. It stays low behind a link that is slower than the floor, and each replacement would then raise the loss.
- On 1 Gbit/s with one validator for each firm, the lossy drain takes 12 to 16 s with or without the rule, and the clean one 8 to 10. In two of six seeds, also before, the bytes in flight there exceed the checker's bound.

**Open.** The first 2 s of batches have parity for the old path and need repairs, and the loss itself takes 15% of the link. A small MTU doubles the packets of each shard; its loss stays near the 5%, and the rule gains nothing there.
