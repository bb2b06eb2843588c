# Independent review of version 2

## Problem

The fixes of faults A to E and the rules of version 2 were tested by their authors. This review tried again to halt or fork the
ledger, end a validator, and pay wrongly, with faulty stake under a third, a member's valid keys, or crashes. Its author wrote none
of that code. The method was reading, and then a test for each suspicion. Each test below failed before its fix, except where noted.

## Findings

| Attack | Effect | Fix | Test |
| --- | --- | --- | --- |
| Faulty firms hold the missing beacon shares, show the seed to some validators, complete a prepare or commit quorum in secret, and reveal it after all have abandoned the key | A permanent halt: nobody votes for, or applies, a block with another seed | Each later period of an epoch's first round takes the seed of the locked block. A validator that prepared the decided block applies it | `TestWithheldLockWithTheBeaconSeed…`, `TestWithheldDecisionWithTheBeaconSeed…` |
| They only show the seed to a third of stake | A running validator with the seed ignored `abandon-beacon-key` until its restart | The same reselection | `TestAbandonmentAppliesInTheNextPeriod…` |
| A payment file gains a row, and the rerun reaches a validator that lacks the first run's block | A1 again: `EMP-300` is paid twice, and `EMP-100` never | The batch's record keeps the height, and the rerun sends it as `min_height` | `TestAddedRowIsPaidThroughAValidatorThatLacksTheEarlierRun` |
| A lane's batcher grants a credit of 0 | No validator forwards anything, and no timeout covers a waiting submission | Below 2 MB/s of load, a grant counts as at least the firm's share of the smallest window | `TestZeroCreditOfAnIdleLaneStopsNoForward` |
| A former batcher reports a queue, and returns one forward in each round | It holds the others until they expire | A forward to a batcher that is not elected is overdue | `TestFormerBatcherCannotHoldForwards…` |
| One validator sends one shard of a new broadcast 4 times a second | Repair empties the retry budget at every receiver, so no lost forward is repeated | Forwards have their own bucket | `TestIncompleteBroadcastsLeaveRetryBudgetForForwards` |
| A peer offers one of the first headers of version 2, which commit to no checkpoint | Each download fails at all honest peers, and stops catch-up for about 13 s in 18 | No download for such a header | `TestHeaderThatCommitsToNoCheckpointStartsNoDownload` |
| Power loss during the history download, before the import's index checkpoint is durable | The next import adopts a block with torn batches. Reads of it fail until a repair | The batches are synced before the block's record | `TestRepeatedImportAdoptsNoRestoredBlock…` |
| Retired keys sign a receipt (F4) | It was still accepted | `verify receipt --state`: the state file lists each snapshot's last height and time | `TestRetiredKeysSignNoReceipt…`, written with the fix; the reproduction failed before |
| None; by reading | Version 2's `LastActionType` was the length of the name table, so the next new action would have changed its results | A constant | None |

For the seed, the alternative was to tell operators to withdraw the abandonment. That needs the beacon's seed, which only the
locked block still has. Following the lock is safe, because the seed selects only committees, and a prepare quorum has accepted it.

## Attempts that failed

| Area | Why it holds |
| --- | --- |
| Retention, late locks, repeated timeouts | A block with batches gets its first quorum before period 8, and its signers keep it. A timeout is signed again only with a higher rank, and no commit vote follows one |
| Invariant panics and nil values in consensus | A period without a justification has a lock of that period, which is tested first |
| Ledger time | Peers' clocks count from a third of stake. The limits in ledger-time.md remain |
| Different checkpoints after an import, restart, rebuild or migration, or in the overlap | Records omit local addresses. A header needs a checkpoint that is over an interval old. A test compares a directory of d6fd23a, migrated and executed, including its registry's encoding |
| Wrong state from a peer | Each listing ends in a certified hash, and each link covers the prefix before it |
| A return above its original, or proven at a second position | The counter is keyed by position, which the Merkle path binds to one index. The comparison cannot overflow |
| Replay of a leg, or a part of a group | Approvals cover all legs and the expiry. One used ID skips all legs |
| Counters as accounts | Their firms cannot exist, so a transfer that names one is rejected |
| Allowances | Only a position is charged, so nobody can use up another firm's. Their counters only grow, and are in the state hash and the checkpoints |
| Activation | A version is fixed with its epoch's snapshot, an epoch before the overlap needs it |
| Panics from Data and Fetch messages | None found by reading, in 461,000 executions of `FuzzHandleMessages`, or in 40 s of each catch-up fuzz test. Peers' arguments reach no read that is fatal |
| False advertisements against the retry budget | Two firms did not prevent a retry |

## The known faults

The tests of rows B1 to B6, C1 to C7, D1 to D6 and E1 to E3 pass. Removing the fix made the test fail for B1, C1, C3, C6 (register
and log), C7, D1 and E1; consensus-mutations.md covers B2 to B4. The test of D2 also passes with a full-size first buffer,
because each firm's share of the pool protects the others as well. The tests of D3 check the workers, and not block gaps under 1,024 streams.
The other rows were not mutated.

The reproductions of B1 to B5 and C4 no longer show their faults. Those of B1 and B2 need protocol version 1: under version 2 their
header and their rotation are refused, and the attack never starts. Those of the batcher schedule and of tiny batches test removed code.

## Not fixed

- Incomplete broadcasts still empty the budget for shard repair, reassignment and advertised pulls. Proposals pull what they need
  regardless, so that should cost only latency; it was not measured. A budget for each firm would end it.
- While honest validators use two seeds, each side's priorities are invalid for the other, which then ignores it for up to 30 s.
- Keys that leak can still forge a receipt for a height and time at which they were valid. That needs an accumulator of block hashes
  in the header, which version 2 lacks.
- Without its record, a changed payment file without `id` is still unsafe through a validator that lacks the earlier run.
