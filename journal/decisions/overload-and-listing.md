# What an overloaded ledger waits for

**Problem.** At 20,000/s, `national-2000` certified 13,300/s with rounds of 0.5 to 1.4 s, and a drain of `halt-2000` had rounds of 3.3 s. In both, slow validators waited for listed batches,
so my guess was that proposals list batches too early. That explains at most a sixth of a round.

## A real run

`national-2000` at 7cce1f5b, one run, with the metrics of 54 validators from second 17 to 29.

- **Blocks become full by count.** The network cut about 170 batches a second, sized for rounds of 250 ms, and a proposal listed at most 160. At rounds near 0.9 s, the batches that waited for a block rose from 10 to 22 MB.
- **The first half of a round is long without any wait for batches.** Validators that never waited sent their prepare vote after 0.67 s, against 0.25 s at 14,000/s.
- **Nine of the 54 cast no vote,** with 10 to 60 MB waiting for their workers. So the quorum needed nearly all of the next tenth, which waited for batches half of the time.
- Seven of the 54 refused shards at some time of the run, mostly for about 3 s, which is the penalty for an overrun. The sender was honest.
- Validators that kept up evicted up to 76 batches at once, and fetched hardly any. By reading the code, the sweep then sees a committed block before the core does. That only inflates `evicted` and `retried`.

## Reproduction

These scenarios of the joint simulator needed a temporary patch. A mean of 16 seeds has a noise of about 30 ms and 300/s.

| Scenario | Setup | Result |
| --- | --- | --- |
| Overload | 64 validators, a site of four on each host of four cores, 20,000/s. Lognormal steal time with a median of 15%, in pauses of 50 or 100 ms, and loss on the slowest hosts. A packet costs twice the usual time, an execution four times and a signature half | 14,000/s, rounds of 0.4 s, 0.75 s to the certificate, an eighth of the validators behind |
| Drain | 120 validators on 15 unequal hosts, 2,000/s, a halt of 12 s, 4% loss, at most 80 batches in a block | The median validator waits for batches 15% of the time |
| Late rounds | 64 validators with ample CPU time, 16,000/s, votes delayed to rounds of 1 s, at most 90 batches in a block | Every block is full |

With the usual unit costs, no steal time or loss that I tried slowed the rounds beyond 0.3 s: packets must be the main cost. The lab, with 32 validators on eight cores, kept 0.33 s at 8,100 of 11,000/s.

## Kept

| Rule | Its own gain |
| --- | --- |
| **Batches are sized for the median round** once that exceeds 1.5 intervals | Late rounds, 4 seeds: 15,600/s instead of 12,300; 15,500 with no bound at all. A margin of 1.5 on the median too gave the same |
| **The repair of a required batch does not back off.** Such a batch mostly lacked one or two shards | Drain, 16 seeds: 3,140/s instead of 3,070, and 80% have applied a block after 1.88 s instead of 2.02. Overload, 16 seeds: rounds of 394 ms instead of 444 |
| **A first attempt through sites lists up to twice the batches.** It lists no more than 448 that way, because a proposal above 16 KiB goes to each validator. A block of the earlier bound still counts as full for the censorship rule | 2,000 validators in sites of up to eight, a halt of 15 s, one run each: the last three blocks of the backlog had 34,000, 31,000 and 13,000 transfers instead of 26,000 each. The longest gap stayed at 2.2 s. The simulator sends every manifest directly, so it overstates the cost |

None of them has a measurement on many hosts of its own.

## Not kept

| Option | Result |
| --- | --- |
| An oracle: voters never wait for a batch | The limit of any listing rule. Overload: rounds of 369 ms instead of 429, and no higher rate. Drain: 10% more transfers. Executions at no cost gave 317 ms |
| No listing on trust while rounds are late | Overload: rounds 4 to 10% shorter in four comparisons, and the same latency. Under jitter all rounds are late |
| The same, only during a backlog; or trust after 0.4 s | No gain on top of the repair rule. In the drain the wait falls from 13 to 8%, and the median transfer takes 0.5 s longer |
| Every batch is listed 0.4 s later | Rounds of 425 ms instead of 438, and 0.8 s more latency |
| One more repair time unless three quarters of the last 16 answers hold the batch | A quarter fewer fetches, and the same rate |
| A block has at most 1.5 intervals of the load | 12,200/s instead of 13,400, and rounds of 471 ms instead of 438 |
| An outpaced validator does not answer queries; does not propose; verifies only certified batches | No gain; no gain; rounds of 454 ms instead of 394 |
| Four immediate requests for a required batch | No better than two |
| No overrun penalty and no shedding at all | A fifth to a quarter fewer fetches, and rounds within the noise. Exempting required broadcasts did not lower the refusals |
| A stalled broadcast, or the first 1.5 s of an overdue block, unlists nothing | No gain |

## Open

The rate control fills the queues of the slowest validator that the quorum needs, and votes wait in the same sockets as shards. Each further slow host moves the quorum to a slower one.
