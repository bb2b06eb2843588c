# Faulty stake delays an honest firm (open)

**Found by** the data plane's simulator: the seeds of `TestSeedsOfOpenBugs`, which is expected to fail. [data-plane-simulation.md](../decisions/data-plane-simulation.md) has the earlier attempts.

| Attack, seeds | Cause, from the timelines |
| --- | --- |
| Selective shards: 47, 203, 51371, 210621 | A sender in the served half sees every echo, and lowers its parity. The other half repairs each batch, the quorum takes over 2 s, and the window takes that for a queue |
| Echo only: 80833; private delivery: 80440, 208958 | Proposals list batches that most voters lack, so rounds are late or short, and the transfers are sent again |
| Relisting: 80768 | Old batches are valid and within their senders' shares. They take the links, and honest senders keep only their own shares |

**Tried.** A validator that had nine tenths of a broadcast's shards counted the stake that asked it for a repair. Above a fifth of stake within 8 s, its parity covered a third of the shards.
Of 40 seeds with selective shards, 1 failed instead of 6. The four other seeds still failed.

**Why it was not kept.** It works only at the simulator's size. A request goes to two validators, so among 2,000 one of them hears from about 8% of stake in 8 s, by calculation. Scaled to that sample,
about 3% of stake could make every sender add half to its bytes, by asking for repairs. And receivers whose own links are full ask in the same way, so they would get more bytes.
A fix needs a sample of the receivers' loss that is drawn by stake, which is a new message, and a way to tell withheld shards from a full link.

**Since then.** [Offers](../decisions/listing.md) and [the rate's signals](../decisions/one-rate.md) fixed six of ten seeds. Selective shards (203) and private delivery (50618, 51814, 80440) are near the limit, and pass or fail with small changes.

## How often large batches cause it

Of 100 fresh random scenarios from seed 731001, two failed, both under `large_batches`: 731026 and 731052. Of the first 24 seeds from 740000 with only that fault and at most 30 validators,
7 fail at e5fbfe2, 7 with the own wait counted up to the quorum's queue, and 5 with three times that ([starved-validators.md](../decisions/starved-validators.md)). The third of them adds 12 to 15 s to a firm's p99 in all three.

**With [the rules for busy hosts](../decisions/busy-hosts.md),** the nine recorded seeds pass, where three failed. The bug is still open. Of fresh seeds with 30% of faulty stake and 300 ms of jitter,
a flood of full batches fails 9 of 13 (11 before) and adds up to 13 s, private delivery fails 1 of 5, and selective shards none of 6.
