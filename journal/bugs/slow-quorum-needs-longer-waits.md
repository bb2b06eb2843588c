# A quorum that needs votes slower than a minute never certifies

A stated limit of 0.5.0. The other three faults showed when a change of the clock rules shifted the seeds of the tests of slow quorums.

**How it showed.** In the simulator, a needed validator took 90 s for each write, while faulty stake completed the ticks. A round had no block after 4 hours and 6,000 periods.

| Cause | Fix | Simulated result, 50 seeds |
| --- | --- | --- |
| Extensions and the wait for an execution were capped at a minute | They grow with the period, without a limit | That case certifies after 10 to 21 minutes, and then has a block with batches about every 10 minutes (3 seeds) |
| A slow validator's timer expired during the write of its prepare vote, so it could never commit | The timeout waits for that write, which it could not overtake anyway | 10 s writes and faulty ticks: the longest gap fell from 12 minutes to 98 s |
| A round began on its parent's lock, and its block was over 60 s old when the slow validator reached it | No overlap once a period is 30 s old. A limit of 15 s also affected 5 s writes, and slowed them | 35 s writes: 331 second periods became 61, and 131 s a block 105 s |
| Under version 4, a round that passed period 1 on a lock kept an inherited wait that was too short | A failed period 0 doubles it | 5 s writes: 182 further periods became 37 |

A tester had also seen no payment in 100 s after a needed validator restarted behind a link of 3 s each way. With four real processes, two such restarts took 93 and 60 s under 0.5.0.
They take 37 and 56 s now, because peers skip the fenced periods (rounds-restart-delays-short-rounds.md). A block takes about 12 s on that link.

**Cost.** Where a quorum needs faulty stake, that stake can fail periods for hours. One period in each doubling then lasts about a fifth of the stall so far, unless the return of absent stake ends it.

**What remains.** A block with batches must be prepared within 60 s of its timestamp, so a validator that needs longer to receive and execute one certifies only smaller or empty blocks.

**Tests.** `TestLedgerAdvancesWithVotesSlowerThanAMinute`, `TestSlowWriteOfAPrepareVoteKeepsTheCommitVotePossible`, `TestVerySlowDiskRarelyFailsAPeriod`, `TestRoundOfVersion4DoublesAnInheritedWaitThatWasTooShort`.
