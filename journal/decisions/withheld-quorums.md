# Withheld quorums, and an adversary that attacks progress

## Problem

A million seeds missed three halts, because the simulated adversary aimed at forks, and its faults lasted 30 s. With some
honest stake down, faulty stake decides which quorums form. It can sign timeouts for hours, complete each period's prepare
quorum in secret, and reveal any of them later. Validators kept the last 8 prepared blocks, so a ninth period made
the revealed lock unusable for good.

## Options for the retention

| Option | Result |
| --- | --- |
| Keep every prepared block | Simple, but unbounded: about 1,500 periods an hour, each with a manifest, a committee quorum and up to a block of batches, in a record that each vote rewrites. It only moves the halt to the disk |
| Refuse to prepare when full | Validators fill up with different blocks, and then have none in common |
| Ignore a lock that a later timeout quorum shows to be uncommitted | Safe, but a validator that has adopted the lock needs that proof too, and repeated late reveals make the chain of proofs unbounded. It also changes the justification rule, on which safety rests |
| **Empty blocks from period 8, and a late lock only with its body** | Chosen. No rule of the safety argument and no message format changes |

Blocks with batches can get their first prepare quorum only in periods 0 to 7, and their signers keep them. A later block is only
a header, so whoever reveals its quorum has to supply all of it. The cost is that the first block after 8 failed periods, about
20 s, is empty. The next round starts at once.

The period's number selects the rule, so validators agree without any state. Halving the manifest from period 3 came with
it: timers no longer grow, so a block that is too slow to execute must shrink.

## The adversary

`GenerateStallScenario` draws 4 to 13 validators, and rarely 56, on LAN, WAN or jittery links (300 ms, 1% loss). The faulty ones
see every stake vote. They withhold prepares, commits and some committee votes, send timeouts with cancelling keys, show timeout
quorums and seeds to random halves, answer probes 2 s late, and reveal the oldest, a random, the newest or a different quorum to
each validator, with or without the block. Honest validators restart meanwhile, and a third of the runs end in a total loss
of messages. One run in 25 lasts 100 to 500 periods. The faulty validators then stop for good, so nearly every honest one is needed.
Each of the next three blocks must follow within 10 s.

Its first version, on the old rules, with 2,000 seeds and no time limit below 20 minutes:

| Outcome | Runs | Fault |
| --- | --- | --- |
| Honest validators ignore each other's timeout quorums | 6 | B2 |
| No block in 20 minutes | 9 | B3 |
| A block after more than 10 s; at most 5 min 37 s | 503 | B4 |

`TestEveryMutationIsDetected/progress` restores each old rule alone; consensus-mutations.md has the results.

## What it took to reach 10 s

The limit is tight on jittery links: a restart takes 2.5 s with its grace interval, its fence costs two periods, and the
successful period takes 1.8 s. Each row adds to the ones before. The generator changed in small ways between rows.

| Change | Runs over 10 s | p99.9 |
| --- | --- | --- |
| No growth; probed timers from period 2 | 3 of 4,000 | 9.8 s |
| Probed timers from period 1, because a pause had inflated `T` | 6 of 16,000 | 9.2 s |
| Stake vote timeout of 1.4 s in later periods; the lower of two probes; sooner status requests | 4 of 60,000 | 8.0 s |
| Probes count exact stake; priority delays over 3 s are no samples | 4 of 30,000 | not measured |
| The fence stays at the last counted reply; 16 samples before `T` adapts; sooner pulls of a committee quorum | 1 of 36,536, jittery links only | 8.0 s |
| A peer's round trip is forgotten when it stops answering | 0 of 45,721, jittery links only | 7.8 s |

The fence was the validator's round-period when the procedure completed. The safety argument needs only that no counted reply
exceeds it, and a period that began during the grace interval cost 3 s more.

Loss is random, so no limit can hold for every seed. It holds when at most one unfenced period fails.

## Large runs

The command is `go test ./internal/testtools/simulation -run 'NAME$' -first-seed FIRST -seeds COUNT -v`, for stalls in parts of 2,500 or 5,000
seeds. A stall takes about 46 ms of CPU time.

| Test | Commit | Seeds | Result |
| --- | --- | --- | --- |
| `TestRandomScenarios` | 691f6d5 | 200,000 from 3,000,001 | 2,317,765 blocks, no violation |
| `TestRandomStalls` | 691f6d5 | 80,000 from 3,000,001, and 50,000 from 3,200,001 | One gap over 10 s, in seed 3,222,247 |
| `TestRandomStalls` | ffa55f9 | 100,000 from 4,000,001 | No violation |
| `TestRandomStalls` | a297426 | 207,000 from 6,000,001 | No violation |

In that seed a validator resumed after 11 minutes and answered old probes. With the faulty validators' late replies, a third of stake
then looked slow. Commit ffa55f9 ignores replies over 20 s, which is its only change to consensus.
