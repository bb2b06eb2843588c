# Faults of comparable systems, and the tests for them

Each row is a published defect of another ledger or consensus library. The mapping was made by a model that wrote none of
the validator. It read the bodies of the tests whose names left doubt, and mapped the others by name. The last column
names the cases that no single test covers.

| # | Fault | Tests | Not covered |
| --- | --- | --- | --- |
| 1 | A restart loses the signing history, and the validator signs twice | `TestRestartAfterEachVoteNeverSignsTwice` (each vote kind with a current, old and empty disk, against an equivocator) | |
| 2 | A partial log record needs manual repair, or a damaged one is skipped | `TestLastRecordTruncatedAtEveryOffsetRecoversUnaided`, `TestCorruptSyncedRecordIsNeverTheEndOfTheLog` | |
| 3 | Reads go backwards or show uncommitted state, and committed transfers vanish | `TestCrashesAndDiskFaults` (simultaneous power loss), `TestNetworkClockAndStakeFaults`, and the promise check | |
| 4 | One dead node raises latency for the whole fault; a lost disk has no procedure | `TestLatencyReturnsToBaselineWhileBatcherIsDown`, `TestLatencyReturnsToBaselineWhileMostRelaysAreDown`, `TestLatencyReturnsToBaselineWhileAggregatorsAreDown` and `TestEndToEndLatencyReturnsToBaselineWhileAValidatorStaysDead` (added); `TestCrashesAndDiskFaults` and the promise check erase a disk under load | |
| 5 | Floating-point sortition gives absurd seat counts near the maximum output | `TestSeatCountsMatchReferenceAtExtremesAndEveryBoundary`, `FuzzCountSeatsIsMonotonicAndBounded` | arm64 was run once, below, and is not in CI |
| 6 | An epoch's last proposers choose the seed by withholding blocks | `TestSeedIgnoresSecondHalfAndChoiceOfShares`, `TestSeedNeedsOverOneThirdAndIsUnique`, `TestProposerFrequencyFollowsStake`; every simulated run, such as `TestRandomScenarios`, fails on an early share | |
| 7 | Maintenance of the threshold key stops the beacon | `TestInterruptedShareDistributionLeavesOldSharesWorking` (also the reported share counts), `TestKeyGenerationNeverOverwrites` | |
| 8 | An epoch's start waits for messages that are read only after it | `TestEpochBoundaryWaitsForDelayedSeedShares` (with and without a stake change) | |
| 9 | Ed25519 code paths accept different signatures | `TestSmallOrderAndNonCanonicalVectorsAgreeOnEveryPath`, `TestOutsideVerifierFollowsZIP215`, `TestSmallOrderAndNonCanonicalVectorsAgreeAtIngressAloneAndTogether` (added) | |
| 10 | A BLS key without a proof of possession forges a quorum | `TestGenesisRejectsMissingOrMismatchedProofOfPossession`, `TestGenesisRejectsRogueKeyThatForgesQuorum`, `TestRegistrationAndRotationRejectMissingOrMismatchedPossessionProof` | |
| 11 | The BLS identity point verifies | `TestIdentityAndWrongSubgroupPointsAreRejected` (keys, signatures, seed shares, empty aggregate) | |
| 12 | A timeout certificate counts a signer twice, or has unlimited aggregates | `TestMalformedTimeoutQuorumIsRejectedBeforeAnyPairing`, `TestCommitteeMemberCountsOnce` | |
| 13 | Each resent invalid vote costs a bisection, or replaces a valid vote | `TestResentInvalidVotesCostBoundedPairings` (32 of 100 validators) | |
| 14 | Votes for future rounds allocate without limit | `TestMillionDistinctRoundPeriodsUseBoundedMemory` | |
| 15 | Subsets of one root's shards decode differently | `TestShardsThatAreNotOneCodewordAreRejectedBySubsets`, `TestRoundsContinueWhileEveryValidatorRejectsItsSubsetOfANonCodeword` (added) | |
| 16 | A shard's index is not bound to its Merkle proof | `TestShardUnderAnotherIndexIsNeitherStoredNorRelayed` | |
| 17 | A forged copy poisons the signature cache | `TestShardCopyWithWrongSignatureOrSignerIsIgnored`, `TestForgedCopyDoesNotDisplaceGenuineVote`, `TestGenuineVoteDoesNotValidateCopyWithOtherSigner`, `TestCopyWithWrongSignatureDoesNotAffectGenuineTransaction` | |
| 18 | Old shards overflow the duplicate filter and circulate | `TestReplayedShardsAreRelayedAtMostOnce` (after the table has dropped them), `TestOversizedBatchIsNeitherSentNorRelayed` | |
| 19 | An unbounded forwarding queue exhausts memory | `TestTenTimesPeakLoadIsRefusedAndLatencyRecovers`, `TestOverloadIsRefusedBeforeSignatureChecks`, `TestRoundsKeepTheirIntervalAndMemoryIsBoundedAtTenTimesPeakLoad` (added) | Computation takes no virtual time, so a lack of CPU shows only in `scenarios/overload-24.json` |
| 20 | Block sync trusts a peer's unproven height | `TestFalseHeightClaimNeitherMovesTheTargetNorStopsCatchUp` | |
| 21 | A faulty proposer advances block time | `TestPastAndFutureTimestampsMoveNeitherTimeNorSchedule`, `TestFutureTimestampIsNotPrepared`, `TestFaultyProposersTimestampsExpireNoTransferEarly` (added); the promise check's `expiry` rule ties expiry to block time | By design, a transfer can expire up to the 5 s skew early by the wall clock |
| 22 | A transfer rejected for its balance succeeds on retry | `TestRejectedTransferKeepsItsResultAfterFunding`, `TestRetryReturnsFirstResultAfterFundingExpiryAndRevocation` | |
| 23 | Validators compute different results for a failing transaction | `TestEveryResultHashesAlikeAcrossProcessesCoreCountsAndCacheStates` | |
| 24 | No recovery after over a third of nodes were cut off | `TestLedgerResumesAfterLongPartitionOfFortyPercent` (10 minutes, simulated), `TestBacklogIsBoundedDuringStallAndDrains`, `TestLedgerResumesAndDrainsAfterMinutesOfPartitionUnderLoad` (added), `scenarios/partition-64.json` | |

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

## Complete validators in virtual time

Rows 4, 15, 19, 21 and 24 had tests of one layer each. Real processes would have taken minutes, and their latencies depend
on the machine. `internal/validator/node/nodetest` instead runs `node.Run` under `testing/synctest`, with real cryptography and
files, an in-memory network of 200 Mbit/s links, and HTTP over pipes. The validator needed one new option, for its
listener. Keys are seeded, but goroutine order and jitter are not, so runs differ slightly. All five tests passed at once.
Each was then run with one rule removed.

| Row | Run | Result | Rule removed | Result without it |
| --- | --- | --- | --- | --- |
| 4 | 7 validators; one is killed just after it acts as batcher, relay or aggregator | p99 2.30 s over the 48 s from about 10 s later; 2.31 to 2.36 s before | Ingress avoids a dead batcher | p99 3.26 s |
| 15 | Six validators get six different subsets, one of which decodes to a valid batch | Each rejects it, and every round has its block | The root is checked after decoding | One validator accepts the batch, and its transfer settles |
| 19 | 4 validators, 20 MB/s offered for 14 s, in transactions of 60 kB | 54% accepted, longest gap 2.0 s, 73 MiB more heap each | Admission control | Longest gap 5.05 s, 457 MiB, p99 16.9 s |
| 21 | 32.6% of stake proposes with a clock that is 1 hour behind, 4.9 s, 10 s or 100 years ahead, or at the maximum | 6 blocks are ahead of the clock. No transfer with 9 s to its expiry expires | The skew limit, raised to 500 s | A block is 9.8 s ahead |
| 24 | 41% of stake is cut off for 3 minutes, with load on both sides | Blocks resume 0.4 to 0.6 s after healing, and every transfer settles | Votes are resent | No block after healing |
