# What limits the data plane on 2,000 validators

**Data.** Five runs on 250 hosts at 448ca20b, with the Go client, and the gauges of up to eleven validators each second. Times count from the end of the warm-up.
"Probably" marks what the gauges suggest and do not prove. No change below has run at that size.

## The drain of `halt-2000`: 36 s

| Cause | Evidence |
| --- | --- |
| The links bound it | A host's tunnel leaves each validator 6.9 MB/s. The load was 4.2 to 6.2 MB/s, about 1.7 bytes for each payload byte, and the last backlog left 29 s after the heal. The limit of 14 s needs 6.4 MB/s at 1.5 bytes with no pause |
| **Holders forgot a broadcast after 4 s, and the others requested it for 8 s** | The spread rose from 0.7 to 1.4 s, so a first repair was due after over 2 s and a second after 4 s. An overdue block paused both. Each validator abandoned 23 broadcasts and fetched 11 |
| A proposal then waited for a repair that nobody could serve | 17 to 29 MB were listable and a block of 160 batches took about 10, so a batch was 4 to 8 s old when listed. A required one gets 1.5 s for its repair before the fetch, and the waits were about 2 s |
| Such waits probably made blocks overdue, which stops the broadcast | Blocks 56, 58 and 60 took 5.5, 4.2 and 3.8 s. The load fell to 0.3, 3.1 and 4.5 MB/s after them |
| A relay's duty comes in bursts | One shard is 2.8 MB for its relay, and a validator sent 0.4 to 11.7 MB in single seconds. Pacers fell to 6 to 12 MB/s and dropped what had waited 0.5 s. Broadcasts go by descending stake, so small validators probably lose most: a large gateway waited 2 s in all, and validator 905 28 s |

The report's "58% of the time" sums the waits for concurrent candidates, and its maximum is 566%. The simulator showed little of this because, among 48 validators, a shard is 67 kB for its relay and the manifest's bound never applies.

The transfers of the partition's first seconds were in one-sided batches, or forwarded. Their deadlines restart with each overdue block, so they returned 10 s after the heal, to the end of the queue.
The half that a sibling owns also waits behind every owned one, although this client had made no copy. That order lengthens the longest wait by about 6 s, and not the drain. It is unchanged.

**Rule.** A broadcast is remembered for 8 s while it keeps its shards. To reproduce the fault, the `halt` study had 48 validators, 5% loss, links of 380 Mbit/s with 300 ms of queue, a client timeout of 30 s, and at most 70 batches in a proposal, by a patch. Means of seeds 2 to 5:

| Variant | Fetched batches | Summed wait for required batches | Drain |
| --- | --- | --- | --- |
| Before | 76 | 321 s | 31.4 s |
| **Holders remember for 8 s** | 42 | 209 s | 29.3 s, and shorter on each seed |
| That, and a proposal restarts the repair's backoff | 42 | 258 s | 31.9 s |
| Those, and the 8 s restart after an overdue block | 42 | 242 s | 34.6 s |
| The first two, and a restart at 1.2 times the calm load instead of 1.5 | 68 | 242 s | 31.5 s |

The drains differ by about their noise. The cost is a codeword for up to 4 s more, for each batch that no block has taken by then.

## The p99 before the fault: 5.6 s

- **One proposer lacked two thirds of the batches.** Block 46 had 2,618 entries, while the sampled validators could list over 3 MB. That delayed 2.4% of the phase's transfers by a round. Its gauges were not sampled; it was probably short of CPU time.
- **A broadcast loses most of its shards at once.** Two senders reassigned 63 and 69 shards, of about 86, with no drop in their own queues. A host's full tunnel probably drops the assignments, which leave in one burst.
- **One such broadcast unlisted all batches of its sender.** At 11 s, three validators withheld 2 MB of the batcher's, and block 31 had 6,000 entries instead of 8,000.
  The commit "Serve repairs for as long as they are requested, and tolerate one stuck broadcast of a sender" required two, and the next one reverted that. The simulator has no such bursts to show a gain, and 5 of the 9 seeds of `TestSeedsOfOpenBugs` failed instead of 3.

With sites, which spare the tunnels, the p99 was 3.77 s. The 1.95 bytes for each payload byte are 1.06 for hints, 1.17 for shard headers and 1.57 for the parity under jitter, so 1.25 leaves room for no parity.

## 250 ms rounds

| Run | Finding |
| --- | --- |
| `national-2000` at 8,000/s, p99 16 s | The largest firm's gateway lowered its pacer from 14.6 to 2.7 MB/s in 7 s, on a link of 1 Gbit/s and a host with up to four suspects. That bounded its capacity at 3.4 MB/s, below the load, so its share fell to 0.2 MB/s and its own assignments were dropped |
| The same, from 12,000/s | It certifies about 11,000/s, with the median validator runnable without a core for 1.3 s in each second. The largest gateway's estimate stays at 6 to 9 MB/s while idle validators have 24, and the sender with the lowest estimate bears the whole shortfall |
| `instant-wan-2000`, p99 1.22 s | Two gateways reassigned shards in 9 and 4 of 25 seconds, which costs a batch about 0.3 s. The slowest transfers waited at one slow gateway |
| With 300 ms of jitter, p99 4.9 s | One round of the warm-up took about 5 s, with every batch listable. Most of the last nine turns were idle, so the capacity restarted at 1 MB/s, and needed 3 s. From the fifth second, the worst second's p99 was 3.6 s |

**Rule.** The pacer goes below its initial rate only if a queue returns after the pause that drained it. A process that waits for a core delays single trains of pings, and a slow link delays every one.
On a modelled link of 15 MB/s whose delay rises by 150 ms for 0.1 s at a time, the rate was under 11 MB/s after 3 of 12 such delays, and is now after none. Ten drains of `small-uplinks` stayed within 0.2 s of before.

## Open

- Assignments could leave over tens of milliseconds, or twice, as forwards do.
- Loss at a gateway's own site lowers its capacity although the quorum delay shows no queue.
