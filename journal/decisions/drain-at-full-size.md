# The drain among 2,000 validators

**Problem.** `halt-2000` had a p99 of 5.6 to 7.1 s before its fault, and drained in 36 to 66 s. The studies with 48 validators showed neither, and no rule of the capacity moved their drains ([short-queues.md](short-queues.md)).

**Method.** The joint simulator's `halt` study with 2,000 validators, `OmitsUnusedEntries`, a client timeout of 60 s, and the partition from second 12 to 27. A run to second 52 takes 3 minutes on 8 cores, and about 10 GB.
It shows what the real runs did: pacers that fall to 11.5 MB/s, full manifests, and about 6,000 transfers/s. Each row below is one run of seed 1, and runs are chaotic.

## Causes and rules

| Cause | Evidence | Rule |
| --- | --- | --- |
| One shard is 2.9 MB for its relay, and leaves at 31 MB/s. Two relays of one host overflow its link of 55 MB/s, also at the baseline load | 200,000 to 400,000 drops a second before the fault, with whole bursts of assignments among them | A broadcast to over 180 peers is **spread over the path's jitter**, up to 300 ms. Drops fell to about 10,000 |
| The pacer dropped shards after 0.5 s, and a repair starts after 1.5 s in a backlog | 200 to 500 of a validator's 3,500 packets a second | **Data may wait 1 s.** It then dropped 30 to 170 |
| The loss of such a link rises gradually with the load, and single samples passed 5% at 4.3 of 6.3 MB/s | The backlog fell by 1.35 MB/s with a tolerance of 5%, and by 1.8 with 10 or 12% | **The tolerated loss is the parity's surplus,** 10% |
| The drain's longer timeouts ended after as long as the halt, in the middle of the backlog | Up to 2,900 retries and 130 small batches a second from then on | **A drain lasts while the network has a backlog,** from 8 s to three times the halt |
| A proposal listed the batches of the partition's larger side, which nobody could repair any more | 35,000 fetches in 2 s, and a second period | For up to 8 s after a halt of over 4 s, **a majority does not make an older batch listable**; a confirmation does |

| Variant | p99 before the fault | Longest later gap | Queues under 1 MB after | Fetches |
| --- | --- | --- | --- | --- |
| Before | 4.95 s | 3.1 s | Over 25 s | 26,000 |
| **All five rules** | 3.73 s | 3.1 s | 24 s | 12,600 |
| Those, and four more: the age of an unanswered request as a signal, 4 s for the first batch, larger batches, and no own batch before a block | 3.73 s | 2.4 s | 22 s | 2,400 |
| The previous row without the spreading | 7.2 s | 3.5 s | 24 s | 20,000 |

All four certified 141,000 to 143,000 transfers in the 25 s after the heal. So the gain in the drain is small, and the links still bound it.

Among 16 to 48 validators, four seeds each:

| Mean drain, in s | `halt` | `shared-uplinks` | `small-uplinks` | The same, with queues of 5 ms |
| --- | --- | --- | --- | --- |
| Before | 25.7 | 19.6 | 24.6 | 31.8 |
| Only the longer drain | 24.7 | 19.6 | 24.6 | 29.8 |
| Only a tolerated loss of 10% | 25.6 | 20.1 | 26.2 | 30.2 |
| That, and a surplus of 4% in a backlog; not kept | 26.8 | 19.3 | 25.6 | 29.7 |
| That, and the capacity's slow rise for 16 s; not kept | 25.0 | 20.6 | 25.8 | 30.6 |

The rule for older batches first applied after any overdue block. A faulty proposer's slow block then cost honest batches a round while 30% of stake denied them, on 1 of 16 seeds.

## The start of the drain

In the first 5 s the senders offered 7.4 MB/s to links of 6.9, and the queues did not shrink.

| Cause | Rule |
| --- | --- |
| At the start of the partition, forwards missed two deadlines within 1.6 s, and about 80 gateways sent 130 batches of 2 to 20 kB. All repeated them after the heal | Where the validators outnumber a proposal's batches, **an own batch of missed forwards waits for a block**. In every network, that cost other firms a round during a burst |
| The capacity rose from 5.3 to 7 or 8.5 MB/s before most senders had a sample | **A drain rises from the load of two acknowledgment intervals ago,** which is 1 s among 2,000 validators and 50 ms among 100. A fixed 1 s cost 2.3 s on fast links |

The load lasts to second 58 here. The drain covers the transfers until second 50, and ends at a p99 of 5.5 s.

| Seeds 1 and 2 | Drain, s | Longest later gap, s | Fetches |
| --- | --- | --- | --- |
| Before all rules | Over 31 | 3.2 | 36,000 |
| The five rules | 29.9, 30.4 | 2.7, 5.1 | 9,600, 38,000 |
| Those, and only the slower rise | 28.4 | 2.9 | 10,000 |
| **Those, and both** | 27.6, 28.3 | 2.3, 2.6 | 2,300, 4,100 |

With 250 sites and slower cores, the five rules drained in about 15.5 s, of which 5 s were full manifests. Sending a small backlog as one batch, after up to 4 s, and the wait for a block gave 13.5 s.
That batch size was not kept: it gained nothing without sites, and a proposal through sites now lists more batches.

## Real processes

One run each, on one host with 32 cores. The first two scenarios had shorter lead-ins, and ran before the two rules for the start, which do not apply at their size.

| Scenario | Earlier | Now |
| --- | --- | --- |
| `shared-uplinks-96`, with the host 38% busy: drain; gap | 24.2 s; 3.4 s at 7cce1f5b | 24.3 s; 3.1 s |
| `recovery-24`: drain; the last large block; gap | 14.3 s; 10 s; 2.2 s in 78705e4 | 15.3 s; 13 s; 4.4 s |
| `overload-links-8`: goodput; p99 | 16,130/s; 31 s at 7cce1f5b | 16,110/s; 35 s |
| `national-12`, 20 s: p99 | 743 ms at 7cce1f5b | 744 ms |

- `shared-uplinks-96` depends on the host: beside other work, the same commit had not drained after 60 s. So its 30 s may not be a regression.
- `recovery-24` is about 3 s slower than 78705e4, because senders wait 2 s for the first block and their rate needs 2 s more. Its `drain_ms` also counts later seconds whose p99 is noise.
- With the five rules, `halt-2000` on 250 hosts had a p99 of 5.8 s before the fault, a gap of 4.0 s and **a drain of 36.6 s,** so the simulator's gains did not show. The hosts' tunnels were 92 to 98% busy.

## Open

- The drain carries 2.85 MB/s of payload against 2 that arrive, so 6% fewer bytes would shorten it by a sixth. Batches without hints would give that while the links are the limit. The simulator has no hints, so it was not measured.
- **"Bounded flight" is too strict for a drain on fast links.** It failed on 5 of 8 seeds with 12 firms, 1 Gbit/s and 8% loss, at 16.4 to 17.6 MB. Every sender was within its window, and that is 0.14 s of the link.
  Its total follows the offered load, and a drain deliberately restarts at up to 60% of the link. A limit from the rate that a quorum validates failed too, because every batch needs a repair. The check is unchanged.
