# A validator that is short of CPU time

**Problem.** On 250 hosts with up to 66% steal time, `halt-2000` had a p99 of 59 s before its fault, and 81 validators never caught up. In `national-2000`, the largest firm's gateway lowered its own capacity
to 0.36 MB/s while other validators estimated 15, and had 20 MB waiting for validation.

**Reproduction.** The simulator's `StealShares` slow single hosts. With one host of twelve at 66%, its validators fell 9 blocks behind in a minute, and a trace showed why:

1. They verified the signatures of batches that a quorum had certified. That is 42% of a validator's CPU time in the profile of `national-2000`.
2. They refused new broadcasts behind their queue, and then fetched the same batches. Catch-up also downloaded the batches in that queue.
3. They took their own queue for the network's, and their late blocks for a halt, so they stopped sending.

## Rules

A validator is **outpaced** once a quorum certifies a batch that has waited 0.4 s for its workers. That proves whose shortage it is, and needs no message.

All figures are single simulated runs of 36 or 48 validators, at 4,000 transfers/s under 300 ms of jitter. Clients use only their gateway's host.

| Change, each with those above it | Effect |
| --- | --- |
| No signature check for a certified batch; no refusal of broadcasts while outpaced; a round ends with its certificate; own batches before required ones (measured together) | At 66%: 6 blocks behind instead of 9, and a p99 of 12 s instead of unresolved transfers |
| The workers pause while it is behind, and catch-up decodes the received batches; catch-up starts 2 s after a decision, and no longer also after 1 s | At 66%: a steady 2 blocks behind, nothing fetched, a p99 of 9.4 s. At 58%: no lag, and 5.5 s |
| Its own wait lowers the capacity only as far as the quorum delay shows it too | Drain of a 15 s halt, with one host at 50%: 24.5 s instead of 28.8. With slower cores, where the quorum is the limit: 54 s instead of 49 |
| Only loss starts the 8 s of slow growth (narrowed below); an outpaced validator ignores its own wait | Four drains: 41, 48, 37 and 34 s instead of 46, 50, 39 and 35. Before all these changes: 42, 48, 64 and 64; links bound the first two |
| An outpaced validator that lags still sends what it has accepted | Drain 36 s instead of 44 |
| Received batches stay while it lags | Two drains: 30 and 36 s instead of 36 and 35 |

At 250 ms rounds and 12,000 transfers/s, half from one firm whose gateway has 50% steal time, the first three rows raised the goodput from 7,100 to 10,400/s.

With no slow growth after a wait for workers, a flood raised the other firms' p99 to 4.0 to 5.4 s on three seeds, against 3.5 to 4.4 before. So only a slow quorum alone starts none, which gives 4.2 to 4.4 s.
The rest is the cost of the quorum delay, which shows a queue later than the own wait does. Without that rule, two drains took 36 and 54 s instead of 24 and 34, and the p99 at 250 ms rounds was 8.9 s instead of 2.2.

**That cost broke the fair share.** On 2 of 12 seeds of `TestBurstOfOneFirmDoesNotDelayOthers`, the other firms lost more than a round. The senders held the quorum's queue at 0.4 s, so the slowest quarter had 1 to 2 s.
No batch then got its 80% of answers, each waited a repair time more, and a slow proposer omitted the batches in its queue. The drain is that of 32 validators with one host at 50%; the gateway has 50% too, at 250 ms rounds.

| The own wait counts | Other firms' p99, 12 seeds | Drain, mean of seeds 1 to 4; of 5 to 8 | Starved gateway's p99, 2 seeds |
| --- | --- | --- | --- |
| Up to the quorum's queue | 3.6 to 4.7 s | 24; 28 s | 3.2, 2.5 s |
| Up to twice that | 3.6 to 4.6 s | | |
| **Up to three times that** | 3.5 to 4.2 s | 27; 25 s | 3.2, 2.5 s |
| Wholly, once the quorum has 0.2 s | 3.5 to 4.8 s | 24 s | 3.2, 2.5 s |
| Always | 3.5 to 3.9 s | 28 s | 5.3, 2.5 s |

**A waiting copy of a validated batch proves nothing.** Any sender can claim a batch's prefix, so in an overload one could have made all validators outpaced, and none would have proposed in period 0.

**A lag counts from the head at which it was read.** The timer's lag could reach the core after later commits, and then named heights that were not certified. Their blocks seemed overdue, so the validator stopped sending for as many rounds.

**Deferrals delayed transfers that were no copies.** Any backlog of a firm made the other validators defer its transfers by 3 s or more. But a queue admits only a second of its rate, so those had been refused,
and nobody else had them. A firm's backlog is now stated once its transactions wait 2 s. The simulator showed little difference, and real processes did.

| 12 real validators at 6,000 transfers/s, seven of them on one core; a shared host | p99, one figure for each run | 90% have applied a block after |
| --- | --- | --- |
| 78705e4 | 11.8 s | |
| ff1213b | 11.7 s | 4.4 s |
| The table above, and the cheaper signatures of the same day | 10.4, 14.4, 11.0, 10.6 s | 2.4 to 2.5 s |
| And the later statement of a backlog, alternating with the last two of those | 8.7, 8.0 s | 2.1, 2.3 s |

So ff1213b was no regression here. In the run with gauges, the starved validator had no queue for 14 s: its API refused requests, and its receiver was probably late.
A validator whose delay is in its socket does not count as outpaced.

## Tried, and not kept

| Option | Result |
| --- | --- |
| Refusing clients from a third of the usual lag while outpaced | The same p99 with other validators to use, and 7.0 s instead of 6.3 without |
| No availability answers from an outpaced validator | No gain in five scenarios |
| Listing early only after eight answers in a row hold the batch; also twice the repair time under two thirds | The wait for batches stayed at 6 to 17% of the time; with both, 5 to 12%. No drain was shorter. The simulator does not reproduce the 40% of `halt-2000` |
| A usual loss from three turns instead of nine, for a heal onto a lossier path | At 8% loss the drain took 25 s instead of 28, and 12 without that loss. But on shared links one seed of three took 38 s instead of 24 |
| No stretched timeouts; no halving of the forward window | Each fails `TestWorkShrinksWhileTheCPUIsShort`: 1.48 bytes batched for each payload byte; blocks 7.7 s apart |
| No deferral of other firms' transfers | 1.11 bytes batched instead of 1.03, a gap of 4.3 s instead of 2.8, and four times the dropped votes |

## Open

With 120 validators on a host that is 83% busy, the p99 is usual again 35 s after a restart of a tenth of the stake or a halt of 6 s. At 92% it is still 20 s then, after the halt.
In the timeline of the restart, rounds follow each other at full CPU use throughout, and the data plane's queues hold under 150 KB.

## A site that has fallen behind

On 24 hosts and in `national-2000`, a starved gateway applied one or two blocks a second for 10 s, while catch-up used a seventh of a core. So it mostly waited, for downloads of 1 to 2 MB/s. Counters in a reproduction showed three causes:

1. It penalized honest senders as overrunning, because broadcasts were stuck behind its own site's losses. For 3 to 24 s it then refused their batches, did not pass them to its siblings, and had to fetch them all.
2. It did not count as outpaced while the blocks that it reached were older than its queue. So it verified the signatures of certified batches, and shed broadcasts behind that queue.
3. Catch-up took the wait for a core for a queue on the link, and shrank its window to the minimum of 32 KiB.

A validator that is behind or outpaced now gives no penalty for stuck broadcasts. It is also outpaced if a batch waits 0.4 s while it is two blocks behind, and its catch-up windows then keep their third of the link's rate. A block's batches are stored in parallel.

36 real validators carried 10,000 transfers/s on a busy host, and one site of six was confined to one core for 16 s. One run each.

| | The site applies a block after, mean | Refused; shed shards | Fetched from other firms; from siblings |
| --- | --- | --- | --- |
| Before, in an earlier run | 2.2 to 3.0 s | 33,592; 4,929 | 47; 147 MB |
| Before | 3.7 to 4.1 s | 93,001; 5,838 | 67; 224 MB |
| After | 2.3 to 2.6 s | 0; 0 | 48; 68 MB |

The window alone, in `TestOutpacedSiteCatchesUpAlthoughItsDelayVaries`: 10 s, against no end within 100 s. The first two changes alone, in the simulator with a host at 65% steal time, removed 11,521 and 32,218 refused shards on two of three seeds, and left the p99 as it was.

The check of a downloaded certificate's committee seats stays, at 4 to 5% of such a validator's CPU time. It serves that certificate to clients and auditors, who verify all of it, and following costs the same checks.
