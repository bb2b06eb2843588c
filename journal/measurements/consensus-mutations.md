# Showing that the consensus tests can fail

## Problem

A simulator that reports no violation proves little unless it reports one when a rule is missing. Random runs almost
never reach a real fork: of the first 35 mutations, only two forked the ledger within its first five failing seeds.

## Choice

The checker asserts the steps of the safety argument on every signed message, not only the absence of a fork. For
example, it fails when an honest validator's timeout reports a lock below its own commit, or when it prepares a block
against a commit quorum that faulty stake *could* complete. Unit tests cover the rules that need an exact adversary.

`TestEveryMutationIsDetected` patches one rule at a time through `go test -overlay`, so production code has no switch.
It runs the unit tests of `internal/validator/consensus` and 2,000 simulator seeds. The last 9 rows remove rules of progress, and run the seeds of
`TestRandomStalls`. All 45 mutations are detected: 34 by the simulator, and 11 only by unit tests. The sync of a certified block is the driver's job, and is not mutated here.
A broken invariant is a panic, which can hide other failing tests.

| Mutation | Simulator violation | Unit tests |
| --- | --- | --- |
| justification | prepare against a possible commit quorum | TestOlderLockDoesNotJustifyProposal, TestOnlyJustifiedProposalIsPrepared |
| justification_by_any_lock |  | TestOlderLockDoesNotJustifyProposal |
| one_prepare_each_period | conflicting votes |  |
| validation_before_prepare | invalid certified block; vote without the protocol version |  |
| no_commit_after_timeout | broken invariant | TestNoCommitAfterTimeout |
| commit_only_on_current_lock | broken invariant | TestMalformedTimeoutQuorumIsRejectedBeforeAnyPairing |
| timeout_reports_lock | broken invariant | TestVotesOfCancellingKeysSpoilNoQuorum |
| quorum_of_half | commit without a prepare quorum; invalid certified block | TestEmptyDiskIsSilentUntilItHasAppliedBlock, TestExactlyTwoThirdsOfStakeIsNoQuorum, TestMalformedTimeoutQuorumIsRejectedBeforeAnyPairing, TestRestartNeedsFreshRepliesFromMoreThanTwoThirds, TestTimeoutQuorumFormsAfterMoreLockRanksThanItHolds |
| quorum_of_exactly_two_thirds | commit without a prepare quorum; invalid certified block | TestEmptyDiskIsSilentUntilItHasAppliedBlock, TestExactlyTwoThirdsOfStakeIsNoQuorum, TestRestartNeedsFreshRepliesFromMoreThanTwoThirds |
| stake_of_received_quorum | no progress | TestExactlyTwoThirdsOfStakeIsNoQuorum |
| aggregate_verification | honest validator ignored; invalid certified block | TestGenuineVoteDoesNotValidateCopyWithOtherSigner, TestResentInvalidVotesCostBoundedPairings, TestValidVotesCostOnePairing, TestVotesOfCancellingKeysSpoilNoQuorum |
| disjoint_timeout_signers |  | TestMalformedTimeoutQuorumIsRejectedBeforeAnyPairing |
| committee_threshold | invalid certified block | TestDeferredCommitteeVotesFormAQuorumWithoutDelay |
| step_timer |  | TestLaterStepCountsOnlyAfterItsTimer |
| clock_rule | invalid certified block | TestFutureTimestampIsNotPrepared, TestOnlyOneThirdOfStakeWidensTheClockRule |
| sync_before_prepare | prepare without durable data | TestVotesWaitForDurableRecord |
| sync_before_commit | status below a vote; timeout below a commit | TestVotesWaitForDurableRecord |
| sync_before_timeout | status below a vote | TestVotesWaitForDurableRecord |
| durable_lock | broken invariant | TestLateQuorumBecomesLockOnlyWithItsBody, TestRestartKeepsPeriodLockAndPreparedBlock |
| durable_position | status below a vote | TestRestartKeepsPeriodLockAndPreparedBlock |
| durable_batches | prepare without durable data | TestRecordIsSavedAfterDecisionDiscardsCommitteeQuorum |
| fence_period_P | conflicting votes | TestLateQuorumBecomesLockOnlyWithItsBody |
| fence_period_P_plus_1 | conflicting votes | TestFenceCoversExactlyThePossibleEarlierVotes |
| fence_next_round | conflicting votes | TestFenceCoversExactlyThePossibleEarlierVotes |
| fence_follows_replies | conflicting votes | TestFenceCoversExactlyThePossibleEarlierVotes, TestOnlyRepliesMoveTheFenceDuringTheGraceInterval |
| reply_quorum |  | TestEmptyDiskIsSilentUntilItHasAppliedBlock, TestRestartNeedsFreshRepliesFromMoreThanTwoThirds |
| reply_quorum_of_next_snapshot |  | TestRestartNeedsQuorumOfNextSnapshot |
| reply_nonce |  | TestRestartNeedsFreshRepliesFromMoreThanTwoThirds |
| reply_position_adopted | shown height decreased; status below a vote | TestRestartNeedsFreshRepliesFromMoreThanTwoThirds |
| grace_interval |  | TestOnlyRepliesMoveTheFenceDuringTheGraceInterval, TestRestartWaitsGraceIntervalForRecoveringQuorum |
| read_gate | shown height decreased; status below a vote | TestEmptyDiskIsSilentUntilItHasAppliedBlock, TestHeadIsHiddenUntilFenceRoundIsApplied |
| read_gate_height | timeout below a commit | TestEmptyDiskIsSilentUntilItHasAppliedBlock, TestHeadIsHiddenUntilFenceRoundIsApplied |
| empty_disk_replies | status below a vote | TestEmptyDiskIsSilentUntilItHasAppliedBlock |
| empty_disk_votes | timeout below a commit | TestEmptyDiskIsSilentUntilItHasAppliedBlock |
| empty_disk_own_stake |  | TestEmptyDiskIsSilentUntilItHasAppliedBlock |
| seed_release_height | early seed share |  |
| cancelling_keys | honest validator ignored | TestVotesOfCancellingKeysSpoilNoQuorum |
| first_blocks_retained | slow resumption | TestBlocksWithBatchesAreRetainedForTheWholeRound |
| late_blocks_empty | slow resumption | TestNewBlockOfLatePeriodMustBeEmpty |
| lock_needs_body | slow resumption | TestLateQuorumBecomesLockOnlyWithItsBody |
| durable_locked_body | slow resumption | TestLateQuorumBecomesLockOnlyWithItsBody |
| timers_ignore_period | slow resumption | TestLateQuorumBecomesLockOnlyWithItsBody, TestLaterTimersFollowTheRoundTripAndNotThePeriod |
| timeout_follows_lock |  | TestLateQuorumBecomesLockOnlyWithItsBody, TestTimeoutIsSignedAgainWhenTheLockRises |
| resend_to_random_peer |  | TestStalledValidatorReachesEveryPeer |
| seed_request_to_random_peer |  | TestStalledValidatorReachesEveryPeer |

## Unmutated runs

120,000 seeds from 15,001 certified 1,122,919 blocks with no violation, at 6.6 ms of user CPU time each with `GOGC=1600`.
After the last fix below, 160,000 seeds from 200,001 certified 1,537,047 blocks with no violation.
Three seeds with 2,000 validators passed in 7 minutes and 5 GiB.

The simulator found no safety defect. It found two timing defects, described in [consensus-timers.md](../decisions/consensus-timers.md),
and one halt, in seed 231,002. A lagging validator verified a commit quorum four rounds ahead, kept only its height, and
stopped voting in that round. The one validator that had applied the block then lost its disk, so catch-up had no source,
and the rest were short of a quorum. A validator now keeps the quorum, and decides its round with it on arrival there.
