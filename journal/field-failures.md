# Faults of comparable systems, and the tests for them

Each row is a published defect of another ledger or consensus library. The mapping was made by a model that wrote none of
the validator. It read the bodies of the tests whose names left doubt, and mapped the others by name. The last column
names the cases that no single test covers.

| # | Fault | Tests | Not covered |
| --- | --- | --- | --- |
| 1 | A restart loses the signing history, and the validator signs twice | `TestRestartAfterEachVoteNeverSignsTwice` (each vote kind with a current, old and empty disk, against an equivocator) | |
| 2 | A partial log record needs manual repair, or a damaged one is skipped | `TestLastRecordTruncatedAtEveryOffsetRecoversUnaided`, `TestCorruptSyncedRecordIsNeverTheEndOfTheLog` | |
| 3 | Reads go backwards or show uncommitted state, and committed transfers vanish | `TestCrashesAndDiskFaults` (simultaneous power loss), `TestNetworkClockAndStakeFaults`, and the promise check | |
| 4 | One dead node raises latency for the whole fault; a lost disk has no procedure | `TestLatencyReturnsToBaselineWhileBatcherIsDown`, `TestLatencyReturnsToBaselineWhileMostRelaysAreDown`, `TestLatencyReturnsToBaselineWhileAggregatorsAreDown` (added); `TestCrashesAndDiskFaults` and the promise check erase a disk under load | The latencies are in simulated time, for one layer each |
| 5 | Floating-point sortition gives absurd seat counts near the maximum output | `TestSeatCountsMatchReferenceAtExtremesAndEveryBoundary`, `FuzzCountSeatsIsMonotonicAndBounded` | arm64 was run once, below, and is not in CI |
| 6 | An epoch's last proposers choose the seed by withholding blocks | `TestSeedIgnoresSecondHalfAndChoiceOfShares`, `TestSeedNeedsOverOneThirdAndIsUnique`, `TestProposerFrequencyFollowsStake`; every simulated run, such as `TestRandomScenarios`, fails on an early share | |
| 7 | Maintenance of the threshold key stops the beacon | `TestInterruptedShareDistributionLeavesOldSharesWorking` (also the reported share counts), `TestKeyGenerationNeverOverwrites` | |
| 8 | An epoch's start waits for messages that are read only after it | `TestEpochBoundaryWaitsForDelayedSeedShares` (with and without a stake change) | |
| 9 | Ed25519 code paths accept different signatures | `TestSmallOrderAndNonCanonicalVectorsAgreeOnEveryPath`, `TestOutsideVerifierFollowsZIP215`, `TestSmallOrderAndNonCanonicalVectorsAgreeAtIngressAloneAndTogether` (added) | |
| 10 | A BLS key without a proof of possession forges a quorum | `TestGenesisRejectsMissingOrMismatchedProofOfPossession`, `TestGenesisRejectsRogueKeyThatForgesQuorum`, `TestRegistrationAndRotationRejectMissingOrMismatchedPossessionProof` | |
| 11 | The BLS identity point verifies | `TestIdentityAndWrongSubgroupPointsAreRejected` (keys, signatures, seed shares, empty aggregate) | |
| 12 | A timeout certificate counts a signer twice, or has unlimited aggregates | `TestMalformedTimeoutQuorumIsRejectedBeforeAnyPairing`, `TestCommitteeMemberCountsOnce` | |
| 13 | Each resent invalid vote costs a bisection, or replaces a valid vote | `TestResentInvalidVotesCostBoundedPairings` (32 of 100 validators) | |
| 14 | Votes for future rounds allocate without limit | `TestMillionDistinctPositionsUseBoundedMemory` | |
| 15 | Subsets of one root's shards decode differently | `TestShardsThatAreNotOneCodewordAreRejectedBySubsets` | It shows that the next broadcast is delivered, and runs no rounds |
| 16 | A shard's index is not bound to its Merkle proof | `TestShardUnderAnotherIndexIsNeitherStoredNorRelayed` | |
| 17 | A forged copy poisons the signature cache | `TestShardCopyWithWrongSignatureOrSignerIsIgnored`, `TestForgedCopyDoesNotDisplaceGenuineVote`, `TestGenuineVoteDoesNotValidateCopyWithOtherSigner`, `TestCopyWithWrongSignatureDoesNotAffectGenuineTransaction` | |
| 18 | Old shards overflow the duplicate filter and circulate | `TestReplayedShardsAreRelayedAtMostOnce` (after the table has dropped them), `TestOversizedBatchIsNeitherSentNorRelayed` | |
| 19 | An unbounded forwarding queue exhausts memory | `TestTenTimesPeakLoadIsRefusedAndLatencyRecovers`, `TestOverloadIsRefusedBeforeSignatureChecks` | Its rounds come from a timer, so it does not show that consensus keeps its interval |
| 20 | Block sync trusts a peer's unproven height | `TestFalseHeightClaimNeitherMovesTheTargetNorStopsCatchUp` | |
| 21 | A faulty proposer advances block time | `TestPastAndFutureTimestampsMoveNeitherTimeNorSchedule`, `TestFutureTimestampIsNotPrepared`; the promise check's `expiry` rule ties expiry to block time | No run has both such proposers and transfers. A transfer can expire up to the 5 s skew early by the wall clock |
| 22 | A transfer rejected for its balance succeeds on retry | `TestRejectedTransferKeepsItsResultAfterFunding`, `TestRetryReturnsFirstResultAfterFundingExpiryAndRevocation` | |
| 23 | Validators compute different results for a failing transaction | `TestEveryResultHashesAlikeAcrossProcessesCoreCountsAndCacheStates` | |
| 24 | No recovery after over a third of nodes were cut off | `TestLedgerResumesAfterLongPartitionOfFortyPercent` (10 minutes, simulated), `TestBacklogIsBoundedDuringStallAndDrains`, `scenarios/partition-64.json` | The run with real processes and load lasts 60 s, not minutes |

## The added tests

- **Row 9.** No vector had gone through `POST /v1/transactions`. The test sends 19 signatures under a registered key and
  ZIP-215's 196 small-order pairs, alone and in one request. It passed at once.
- **Row 4.** No test stopped an aggregator. The test stops 20% of stake just after its committee votes, and checks that
  this included an aggregator. The p99 from building to applying is 400 ms, against 364 ms without the fault. Its first
  version reported 43.7 s, because it counted the stopped validators' own catch-up after their restart.
- **Row 5.** The reference test passes for arm64 under QEMU 7.2, so both architectures agree with the same reference:

```sh
CGO_ENABLED=0 GOARCH=arm64 go test -exec qemu-aarch64-static ./sortition -run 'TestSeatCounts|TestImpossible|TestVRF'
```
