# The cost and length of a short round

**Problem.** With 250 ms rounds on 2,000 validators (`instant-wan-2000` at ff1213b, 240 hosts, one run), the median certificate came 494 ms after the block's timestamp, where a model
with a machine for each validator has 309 ms. Validators waited for a core, 14 of 98 rounds needed a second committee step, and intervals ranged from 162 to 487 ms.

## One round at one validator

The first column is from that run's counters, and from the profiles of six ordinary validators. The limit is what the rules of each column need, at the measured unit costs.

| Work | Measured, ff1213b | Its limit | The limit now |
| --- | --- | --- | --- |
| Sortition proofs, 0.2 ms each | 10.5 ms | 49 votes and 5 priorities | 29 and 5 |
| Committee signatures, in one batch | 1.4 ms | 49 | 29 |
| Two aggregate checks: pairings and key sums | 3.6 ms | 2 | 2 |
| Own draws and signatures, and the rules | 2.5 ms | | |
| Executions, 2.1 ms each | 1.8 | 1 | 1 |
| Messages received, and as many sent on average | 175, of which 111 are committee votes | 155 | 108 |
| Consensus bytes received | 68 kB | | 41 kB, simulated |
| Syncs; those before the outcome | 5; 4 | | 4.25; 3 |

Nothing that is linear in the validator count showed in the profiles, except the key sums (1 ms). The comparison with checkpoints (3.3% of the CPU time) and the writing of states (2.7%) follow the transfers, and not the rounds.

## The models

- **Plain** is `BenchmarkProfiles/instant` with 32 validators. Its wait lacks the data plane.
- **Stalled** is `BenchmarkHosts/instant-wan-2000 -validators 250 -hosts 250 -packet-time 160us -stall-share 0.45 -rounds 300`. A broadcast takes as long as one to 2,000 peers at 20 µs, and each validator
  stalls for a share of the time that differs by host. It has the real run's 1.8 executions and 15% of second steps, with a longer round: 595 ms. A stall does not depend on the load, so it shows no gain from saved CPU time.
  The full size takes 5 minutes and 10 GB for 50 rounds.

Each figure is one seed, so differences under 30 ms in a p99 of the stalled model are noise.

## Kept

| Change | Its own gain | Its cost |
| --- | --- | --- |
| The first committee has 50 seats and a threshold of 30 | `BenchmarkRound`, three runs side by side: 15.5, 18.2 and 18.7 ms became 12.6, 13.2 and 14.4; an aggregator's 29 to 31 became 22 to 29. At 2,000 validators 159 messages became 118, and 56 kB became 41. Those two figures are with a threshold of 28. By arithmetic a certificate is 2.9 kB smaller | Plain p99: 1 ms on the WAN, and 78 ms under jitter. With 30% of stake silent, 19% of the rounds need step 1 instead of 6%, and the WAN p99 is 739 instead of 649 ms |
| A proposal from rank 0.5 on is validated two execution times before the vote | Executions a round: 1.81 became 1.07 on the plain WAN, 1.65 became 1.27 under jitter, and 1.87 became 1.28 with stalls | 0 to 20 ms. A missing batch of such a proposal is requested later |
| Short rounds slow down from 20 ms of timer lateness, instead of 5 ms | Stalled: p99 1,562 became 1,342 ms, the interval 332 became 268 ms, and second steps 14.6% became 8.3% | See below |
| A validated proposal's batches are synced while the committee votes | One sync less before the prepare vote, by count. A save took 4.4 ms on average, and three times that on the slowest tenth | A displaced proposal adds a sync |
| The commit register is written once a second | 0.75 syncs less a round, by count | Damage to the last block of that second counts as a torn write |
| A third copy of proposals and votes in short rounds under jitter, unless timers are late | Plain p99 under jitter: 1,347 became 1,207 ms, with a threshold of 28. Alone, the committee's copy gains 74 ms, the proposal's 45, and the stake vote's 41 in the median. With 500 validators on stalling hosts the median gains 50 ms, and the p99 nothing | 168 messages became 219, and 192 became 275 on those hosts, where 100 seats needed 250. The gain needs jitter that is independent for each packet |
| A second draw of period 0 makes an aggregator only if fewer than 6 are known | With step 1 in half of the rounds, 15.0 aggregators became 10.6. On saturated links a block takes 0 to 33 ms less in four seeds, which is within the noise of `TestRoundsDoNotQueueOnSaturatedLinks` | Fewer aggregators remain after an attack on those of step 0 |

### The threshold

The first version halved the threshold too, to 28. An evenly divided committee then has two quorums in 9% of the cases, against 6.6% with 55 of 100, and in 3.5% against 1.1% at 60 to 40. The prepare votes
divide, and the period fails. Failed periods in 4,000 rounds, with 30% of stake timing its priorities for a split, and in 5,000 rounds with stalls:

| Seats, threshold | Late priorities | Their p99 on the WAN | Stalls | Honest p99 under jitter |
| --- | --- | --- | --- | --- |
| 100, 55 | 0 | 581 | 1 | 1,297 |
| 50, 28 | 7 | 1,739 | 1 | 1,338 |
| **50, 30** | 1 | 617 | 0 | 1,375 |

Later steps keep 100 seats. With 50 in every step and 30% of stake silent, the WAN p99 rose from 633 to 669 ms, and with 40 to 761 ms, because second steps missed too.
A third of stake alone reaches 30 of 50 seats in 0.2% of the rounds, against 0.04%. It can then choose that round's proposer, as it does in a third of the rounds anyway.

### Late timers

A validator whose timers were 5 ms late started each round on the parent's lock, about 130 ms after its peers, and waited longer for priorities. Its late proposals and votes split the others' committee.

| Threshold | Stalled: p99; interval | Lab, 72 validators on 5 saturated cores, 300 transfers/s, one run each: p99; interval |
| --- | --- | --- |
| 5 ms | 1,562; 332 | 2,692; 679 |
| 12 ms | 1,427; 283 | |
| **20 ms** | 1,342; 268 | 1,939; 383 |
| None | 1,253; 257 | 4,666; 431 |

## In the lab

32 validators shared 5 cores of a busy machine, so the load was 400 transfers/s and the runs were shorter. Old and new alternated. The new commit also has changes of the data plane and the timers.

| Scenario | ff1213b: p99; p50 | After: p99; p50 | Target p99 |
| --- | --- | --- | --- |
| `instant-wan-32`, before the third copy and the aggregator rule | 916, 945; 726, 735 | 915, 993; 720, 750 | 800 |
| `instant-jitter-32` | 2,047, 2,043; 1,650, 1,678 | 1,932, 2,036; 1,558, 1,591 | 2,000 |

The WAN shows no gain: with 32 validators a round has few proofs to save, and its time is the links' delay. **`instant-failure-32` became worse:**

| Build, with one figure for each run | p99 of the kill; target 1,600 | p99 of the median second from 3 s on; target 1,200 |
| --- | --- | --- |
| ff1213b | 1,500; 1,276 | 1,112; 1,091 |
| After | 1,950; 2,250; 1,562 | 1,195; 1,190; 1,123 |
| After, slowing down from 5 ms of lateness | 1,349 | 1,226 |
| The same, with 100 seats in the first committee | 1,203 | 1,049 |

So the smaller committee costs about 0.1 s while 30% of stake is dead, as in the model. The threshold for late timers may explain the rest of the first column: nine restarted validators catch up on the
same five cores. Single runs cannot show that, so repeat this on quiet cores. A first committee that is halved only in large networks, or a step 1 that starts at once while stake is missing, should recover the 0.1 s. Neither was built.

## Rejected

| Option | Result |
| --- | --- |
| A proposer that starts late stays silent | Stalled p99 2,041 against 1,562 ms. The arrival times lose their tail, so the priority timeout shrinks. Faulty proposers could also make honest ones look late |
| Lost time is made up by 5% of an interval a round | Stalled p50 935 became 915 ms, and the p99 moved both ways |
| 8 aggregators | 12 messages less, and a round 23 ms longer with stalls |
| 24 or 50 aggregators | Plain p99 14 or 20 ms lower, for 37% or 92% more messages |
| A priority timeout of p60, and an earlier step 1 | Plain p99 15 ms lower on the WAN, with splits in 46% of the rounds; 17% second steps under jitter |
| A longer priority timeout with stalls | The same p99, and an interval of 306 ms |
| Two copies of each quorum | No gain under jitter |

Not built:

- **Committee votes that only large validators verify.** Every prepare quorum would still have an honest verifier, but the others would store certificates that they have not checked.
- **Passing votes on inside a site.** It saves uplink bytes, but no proof and no packet, and adds a hop.
- **Votes without their priority.** It would save 9 kB a round, and members would no longer learn the best priority from each other.

## What is left

Proofs are still half of a round's CPU time. RFC 9381 has no batch verification, and a faster verifier would be a primitive of our own. The p99 of the real run came from hosts with 35 to 59% of steal time, whose
validators were seconds behind. None of these changes has run at full size.
