# A period counts quorum round trips

**Problem.** A quorum may need a minority with a slow link, disk or CPU, so the timeout vote cannot follow a fixed timer. The extension estimated how long quorums take, and 12 more rules
detected the cases in which that estimate was stale. Two were left: `consensus-narrow-split-waits-out-extension` and `consensus-failed-starts-delay-resumption`, each a wait of up to a minute.

## The two designs

Both were run against the simulator's existing tests, with their limits unchanged.

| | Capped backoff (commit 9ed11cf) | **Tick votes** |
| --- | --- | --- |
| Rule | The extension doubles in each failed period, falls by a quarter in each good round, and is reset by a return or an outage | The timeout vote needs four successive stake quorums of votes that bind nobody |
| `SlowQuorum` | 4 of 45 runs fail, all with 35 s writes | Passes |
| `RandomStalls`, 300 seeds | Passes, but a stall of 20 minutes reaches period 27 instead of 300 | Passes |
| A crash loop beside a slow quorum: longest gap | 275 s, over the limit of 150 s | Passes |
| The narrow split, a split last step, the end of congestion | Each fails its limit of 14 or 15 s | Passes |

The backoff is much shorter, but it is again an estimate that outlasts its cause. Ticks replace the estimate, the round-trip probes, the absence rule and the repair rules.

Mean intervals in `TestLedgerAdvancesWithSlowQuorum`, in s, over its five seeds:

| A needed minority has | Extension | Ticks |
| --- | --- | --- |
| A 2 s link | 8.9 to 9.2 | 7.7 to 8.3 |
| A 10 s link | 23 to 24 | 20 to 22 |
| 3 s of jitter | 2.9 to 4.0 | 2.7 to 4.5 |
| 2.5 s writes | 7.1 to 8.3 | 6.8 to 7.1 |
| 35 s writes | 122 to 161 | 108 to 148 |
| 5 s executions | 4.8 to 9.2 | 5.1 to 5.7 |
| A 2 s link, and faulty stake that ticks and times out | 12 to 15 | 13 to 15 |

## What ticks alone did not cover

| Case | Rule that stays or is new |
| --- | --- |
| Faulty stake ticks, and does not vote | Long periods, and the return that suspends them. Period 4 gets 4 s instead of 2, so that a 2 s link succeeds before blocks are empty. A return no longer doubles its limit: a crash loop cannot end the wait for ticks |
| The driver does not tell an execution from a fetch that never ends | A tick waits three times the median of the last three builds and validations |
| After a partition of over a minute the proposals are too old, and the period first ran its ticks: up to 5.0 s | An outage still ends the period at its timer: at most 2.1 s |
| Validators of 78705e4 send no ticks | Under version 4 the wait for ticks is at most 2^period - 1 s. A slow quorum then fails some periods in each round: 15 s a block instead of 6 on a 2 s link, and 27 instead of 15 with 5 s writes |
| The round-trip probes had also carried peers' times: a needed slow clock gave gaps of 59 s without them | A later period still sends one clock probe |

## What the review found

**Late periods settled nothing.** Where faulty stake ticks and times out, each round had to reach a long period again, and from period 8 its block is empty. Version 4's limit on the wait for ticks
had the same fault. A round now inherits the waits that its parent needed. Mean intervals with 7 validators, of which one is slow and two are faulty, on two seeds; and the blocks of 12 that have batches:

| Case | Extension | Ticks | With inherited waits |
| --- | --- | --- | --- |
| Faulty ticks, 10 s writes | 38 to 42 s; 11 | 109 to 119 s; **0** | 26 to 27 s; 11 |
| Faulty ticks, 10 s executions | 9 to 10 s; 11 | 65 s; **0** | 9 to 11 s |
| Version 4, a 10 s link | 23 s | 107 s | 32 to 42 s |
| Version 4, 5 s writes | 15 to 16 s | 34 s | 15 to 17 s |
| Version 4, 35 s writes | 144 to 170 s | Under 12 blocks in an hour | 190 to 230 s |

Without the doubling, five of six seeds with 10 s writes took 116 to 196 s a block. A return suspends the inherited extension but does not clear it, because faulty stake could then clear it in each round.
Its cost: after faulty stake has delayed a quorum that needed it, a validator whose second return in a row does not count waits up to a minute for each period.

**Collector windows diverged.** A tick went to the window that the previous vote's resends had reached, which differs between validators that waited and those that return. In a period whose fixed
collectors are faulty, 900 validators resumed after 7.2 to 14.4 s. Each new vote now begins at the first window: 5.7 s.

**Execution samples included withheld batches.** Faulty proposers could triple the wait for a proposal by delivering two old ones late. An execution that a later one overtakes is no sample now.

**Cost.** Messages that each of 500 validators received in a run of about 40 s, as the mean and the maximum. A validator verifies at most four more aggregates in a period.

| 45% of stake is, for 30 s | Extension | Ticks | Of those, tick votes |
| --- | --- | --- | --- |
| Cut off | 4,868; 20,105 | 5,387; 27,094 | 550; 7,515 |
| 2 s away | 9,142; 21,772 | 6,936; 25,074 | 822; 9,978 |

## Resumption

The time from the end of an outage of 45% of stake to the next block, in s: the median and the longest of 100 seeds for the extension and 50 for ticks, with 16 validators and 250 ms rounds.

| Outage | WAN: extension | WAN: ticks | Jitter: extension | Jitter: ticks |
| --- | --- | --- | --- | --- |
| Partition of 3 s | 0.8; 1.5 | 0.5; 1.8 | 1.2; 2.0 | 0.7; 2.1 |
| Partition of 70 s | 0.8; 1.5 | 0.7; 1.5 | 1.2; 2.1 | 1.0; 2.1 |
| Pause of 3 s | 0.6; 0.7 | 0.1; 0.2 | 1.0; 1.3 | 0.1; 0.3 |
| Restart | 0.9; 1.1 | 0.9; 1.1 | 2.4; 2.8 | 2.5; 3.0 |

After a short outage nobody has timed out, so the period usually continues. If it has split, it now fails later.

## Wrong guesses

- The last step now always prefers the leading proposal. That first made 15 periods fail in 150 runs with 500 ms executions, instead of 3, because the leader changed while the last votes were cast.
  Requiring a third of the seats of a leader gave 20. Waiting longer unless the choice is both the best and the leading proposal gave 3.
- With five ticks, of which the last followed the timer, 2 of 1,000 stall seeds took over 10 s: under jitter a tick that needs everyone takes 0.5 s, and a restart fences two periods.
  Four ticks with copies, and timeouts of 1 s once ticks run, fixed that. The mean intervals above are from the version with five.
- Two quorums in step 0 divide the prepare votes in about one WAN round of 1,500, and cost 3 s. Delaying a quorum while a better proposal has votes, or is known, changed nothing: 5 and 4 of 60 runs, against 3.
  The first quorum usually forms before the better proposal arrives.
