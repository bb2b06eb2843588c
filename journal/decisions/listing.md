# Listing by a window of answers, and repair by offers

**Problem.** In the drain on 2,000 validators, a proposal's voters waited 1.2 s for its batches, against 6 ms before the halt. A score confirmed a batch as soon as four more
validators held it than lacked it, which a batch at 55% of stake soon reaches, and the verdict was final. Reopened verdicts, two denial weights and disputes each patched one case of that.

**Rule.** Each batch keeps its last 32 answers until it leaves. 80% lists it at once, and a majority one repair time later. [The manual](../../docs/data-plane.md#proposals) has the table.

The figures are the worst firm's added p99, as a mean over 12 hard seeds of each attack (jitter of 100 ms or more, stake of 20% or more), in the simulator whose consensus was a model. Differences of 0.4 s are noise.

| Variant | False denials | Private delivery | Flood of full batches |
| --- | --- | --- | --- |
| Scores | 0.67 s | 2.00 s | 3.65 s |
| A window of answers; any 8 without a majority unlist the batch | 2.55 s | 3.80 s | 4.29 s |
| Only a deficit of 4 unlists it; offers (measured together) | 0.98 s | 2.36 s | 5.88 s (9 seeds) |
| A trusted batch under 80% waits for a repair time (not kept) | 1.96 s | 2.42 s | |
| A sender with a stuck broadcast needs 80%, and gets no offers | | 3.11 s | 4.88 s |

All rows after the first had a bug, which a unit test found later: sampling slowed down once a majority was reached, so an untrusted batch waited for the repair time instead of its 80%.

- **"One repair time" needs a repair.** A validator with no shard of a batch has nothing to repair, so waiting gained nothing against a batcher that delivers to 40% of stake while 30% claim it.
  The validator that gets a denial now offers one shard. That opens an ordinary broadcast at the receiver, within the sender's limits, and needs no new message.
  A fetch by hash prefix was not built: it would bypass those limits, and validators of the previous release would not serve it.
- **Offers spread a flood too,** so a sender whose broadcasts fail to complete gets none.
- **Partitions.** The first plan listed, after period 0, only what was confirmed when the round began. Hardly any batch is, so one slow round would have cost two empty blocks. Counting silence
  as a denial while a block is overdue gives a one-sided batch 60%, and any other 100%.

With the real consensus, 48 validators on shared hosts and a halt of 15 s, the longest gap after the first block fell from 3.1 and 3.2 s to 2.1 and 2.4 s. The drain stayed at 22 to 24 s, because the rate bounds it.

## Offers spread private batches

`TestBatchesThatFewValidatorsHoldDoNotDelayOthers` failed 3 of the seeds 1 to 45 at 1e819df6, and 4 at 23854311. Requiring 16 answers for a penalized sender's batch had not ended that.
A trace of four failing seeds showed honest proposals with dozens of batches that had been delivered to one validator, and that 3 to 12 honest ones now held. Three of the four lost a period.

A few false answers give such a batch a positive margin. Each denial then brought an offer, and so another holder, until a majority was real. **A penalized sender's batches are now not offered.** None of the 45 seeds failed then. With the other changes up to b8548326, none exceeds the limit during the attack, and seed 24 ends with a p99 of 5.7 s.

The worst firm's added p99 on other seeds, from 101, with 18 validators, 30% of stake faulty and 300 ms of jitter. The limit is 4 s.

| Attack | Seeds | Before: mean; worst; runs with a violation | After |
| --- | --- | --- | --- |
| Private batches | 20 | 2.26 s; 5.22 s; 4 | 1.62 s; 2.70 s; 1 |
| Private delivery | 20 | 3.12 s; 5.84 s; 5 | 3.27 s; 6.18 s; 3 |
| Selective shards | 60 | 2.56 s; 5.40 s; 2 | 2.59 s; 4.33 s; 3 |
| False denials | 20 | 1.34 s; 2.04 s; 0 | 1.30 s; 2.39 s; 0 |
| Withholding | 20 | 0.59 s; 1.70 s; 0 | 0.59 s; 1.70 s; 0 |

**Open.** Private delivery and selective shards exceed the limit on some seeds at that jitter, with and without the change. Seed 120 of private batches ends with a p99 of about 6 s, against a usual 4.5 s, with and without it, and passed at 1e819df6.

**Honest senders lose offers too.** With selective shards from validators 14 to 17 of 18, 100 ms of jitter and 2% loss, some honest validator penalized an honest sender in 37 of 43 runs.
The table has the p99 of firm 0, which is honest, during the 20 s of the attack. The usual one is 3.0 s. The forced rows used a temporary patch, and the slow runs are too few to prove a difference.

| Penalties | Seeds | With offers: mean; worst; runs over 5 s | Without |
| --- | --- | --- | --- |
| As they occur | 43 | 4.07 s; 4.88 s; 0 | 4.12 s; 6.91 s; 1 (seed 212, which lost a period) |
| All of firm 0's validators, forced at every other validator | 16 | 4.31 s; 4.62 s; 0 | 4.64 s; 6.85 s; 3 |

With forced penalties, withholding and false denials showed no difference on four seeds each.
