# Bounds, evictions and exits in consensus and the beacon

## Problem

Three halts had one shape: faulty stake under a third drove a bound or a timer to its limit while the data behind it was
still needed. This file lists every bound of `internal/validator/consensus` and `internal/validator/beacon`, with the reason why that cannot
happen. It was made by reading each constant, map, slice and deletion. [bounds-ledger-node.md](bounds-ledger-node.md) has
the driver's.

## Bounds that failed

| Bound | What faulty stake could do | Now | Test |
| --- | --- | --- | --- |
| 8 retained blocks, oldest evicted | Reveal a prepare quorum whose block nobody holds: a permanent halt (B3) | [withheld-quorums.md](../decisions/withheld-quorums.md) | `TestBlocksWithBatchesAreRetainedForTheWholeRound`, `TestLateQuorumBecomesLockOnlyWithItsBody` |
| Verified vote subsets are added without a check | Make their sum the identity: a permanent halt (B2) | A sum of several subsets is checked for the identity, in all three kinds of vote | `TestVotesOfCancellingKeysSpoilNoQuorum` |
| Timer growth up to period 32 | Make a period last minutes (B4) | [consensus-timers.md](../decisions/consensus-timers.md) | `TestLedgerResumesAfterHundredsOfPeriods` |
| 32 lock ranks in a timeout quorum, and one timeout for each validator | Show 33 honest validators 33 different withheld locks. No timeout quorum could form again. Found by this list, and reproduced with 52 validators | A validator signs its timeout again when its lock rises, and a collector replaces the vote, once for each rise of its own lock | `TestLedgerResumesAfterMoreLockRanksThanOneTimeoutQuorumHolds` |
| Resends go only to collectors and aggregators | Show a quorum or a seed only to the others. After one lost broadcast the two groups never spoke again. By reading | Each resend also goes to a random peer | `TestStalledValidatorReachesEveryPeer` |
| Block states with a prepare quorum were kept for the round | Add one for each period | Only the locked and the retained blocks outlive a period | `TestRandomStalls` |
| A retained block always has a committee quorum | With version 2, a late commit quorum discards it, and the next record dereferenced nil | The record allows its absence | `TestRecordIsSavedAfterDecisionDiscardsCommitteeQuorum` |

## Bounds that hold

| Bound | At the limit | Why nothing needed is lost |
| --- | --- | --- |
| Message buffer: 3 rounds, 1 MiB of proposals, 2 MiB of votes, 8 KiB for each sender, one entry for each key | New messages are dropped | Faulty senders can fill it. Stake votes are resent, and bodies and quorums are pulled. A lost committee vote costs a pull or a period |
| State of a period, dropped on leaving it | | Only a verified stake quorum ends a period. A commit quorum of any period is still accepted |
| 3 failures in 30 s; invalid signers | The peer is ignored | Each failure needs bytes that no honest validator sends. The simulator fails a run in which one honest validator ignores another |
| One prepare and one commit vote for each signer | Later ones are evidence | The sender is authenticated, so nobody can occupy another's entry |
| Vote groups: one for each signer at most | | Only the 32 heaviest enter a quorum. Once the honest ranks agree, their group is the heaviest |
| 160 unverified runner-up priorities; 100 deferred committee votes | Further ones are verified at once | Nothing is dropped |
| One candidate for each proposer | A second is evidence | It needs a verified seat |
| Missing bodies pulled: 3, and 3 more for each step. Censoring blocks validated: 5 | The period may fail | The next period has new proposers. A block that a quorum names is always pulled |
| 4 committee steps | The period fails | The same |
| 8 holders for each block | Further ones are not noted | Faulty validators can fill it. Each repeated pull also asks 2 random peers |
| 12 aggregators for each resend | | Collectors get the resend too, and their prefix holds 1/3 of stake |
| 32 response units a second for each peer | That peer waits | The budget is not shared |
| One inquiry in half a resend interval, shared | Faulty senders can take all | It only saves time: resends and probes ask for the same quorums |
| One proven commit quorum, the highest | Lower ones are dropped | Blocks below it are applied by an honest validator, which catch-up reaches |
| Unproven heights: 2 a second for each peer | | They are hints for catch-up, which verifies |
| Equivocators, for one epoch | Their proposals and committee votes are ignored | It needs their own two signatures. A block with a prepare quorum is exempt |
| Epoch states: from the head's to the next | Older ones are dropped | Every round of a message is checked against that range first |
| Status replies, round trips and leading clocks: one for each peer | | A reply counts only for its sender's stake. Round trips and clocks count from 1/3 of stake |
| 128 peers for each probe | Successive periods rotate | A larger network adapts to slow links after more periods |
| 64 clock samples | The oldest is dropped | Overruling the clock takes 60%, and a round waits at most one interval |
| `maxPeriod` | The quorum is invalid | Each period needs a quorum and a durable write |
| Parents of the overlapping round | None: 32 bytes for each change of the lock | A change needs a prepare quorum. A day of attack costs about 1 MB |
| Beacon: one submission for each validator | Later ones are ignored | A firm's other submissions replace an invalid one. All are dropped only when the seed is verified |
| Beacon: one collector | It is replaced at the next epoch's seed height | The head's header then holds the earlier seed |

## A bound that faulty stake can still reach

The timers of period 0 follow the 60th percentile of 64 priority arrivals, up to `T` = 1.5 s. Faulty stake supplies over 40%
of them only while over a sixth of all stake is honest and down. It can then raise `T` to the limit. Rounds still succeed,
1.5 s later, but a period 0 that fails lasts up to 13 s, until about 10 rounds have replaced the samples. Later periods do not
use these samples. The simulator's adversary does not do this. A lower percentile would fix it, at the cost of more
split committees in every round; see consensus-timers.md.

## Exits

| Exit | Cause | Reachable by a message? |
| --- | --- | --- |
| `New` fails | A zero nonce, or a vote record that does not decode or is inconsistent | No. A record has at most 10 blocks, each of which passed the decoder's limits |
| `assertInvariants` panics | The round, lock, justification and own votes contradict each other | No: it reads only internal state. `FuzzMessage`, `FuzzRecord` and every simulator run execute it |
| `sortition.Prove` panics | The validator's own proof does not decode | No |
| Indexes and type assertions on message fields | A committee step, a message kind, the kinds inside evidence | Each is checked first, in the decoder or the handler |
| The driver stops when `SaveRecord` fails | The disk | No; see bounds-ledger-node.md |

The beacon has no exit. `bls` returns errors for every encoding, and `TestRelatedKeysLeaveAnAggregateValid` shows that
sums through the identity or a doubling are correct.

## Cancelling keys

An aggregate whose keys add up to the identity is invalid under the ciphersuite. A stake quorum always has an honest key, so
only a part of one can cancel: one lock rank of a timeout quorum, or a subset in bisection. Accepting the identity would also
be sound, given proofs of possession, but departs from the ciphersuite in every verifier. Rejecting related keys at
registration is impossible: any subset can cancel. So the collector drops such a group. The check is one point decompression,
and runs only when a group was verified in several parts.
