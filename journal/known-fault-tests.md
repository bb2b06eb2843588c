# The tests of the known faults

The question: does each known fault of sections A to F have a test that would fail if the fault returned? F4 was not
checked. A model read the tests' assertions against each row. Only D3 and F5 were also checked with a mutation.

| Row | Test | Package |
| --- | --- | --- |
| A1 | `TestAddedRowIsPaidWhateverItsReference` | `cmd/dovetail` |
| | `TestAddedRowIsPaidThroughAValidatorThatLacksTheEarlierRun` | `cmd/dovetail` |
| | `TestFileOfTheFirstReleaseIsNotPaidAgain` | `cmd/dovetail` |
| A2 | `TestRewrittenReferencesAreFoundBeforeAnythingIsSent` | `cmd/dovetail` |
| A3 | `TestFileThatIsCutInsideARowIsRefused` | `internal/paymentcsv` |
| | `TestAmountThatMayBeSplitAtACommaIsRefused` | `internal/paymentcsv` |
| | `TestControlTotalsAndCount` | `internal/paymentcsv` |
| | `TestAmbiguousFileSendsNothing` | `cmd/dovetail` |
| A4 | `TestStrayQuotesCannotAbsorbRows` | `internal/paymentcsv` |
| | `TestAmbiguousFileSendsNothing` | `cmd/dovetail` |
| A5 | `TestColumnsHaveAnEffectOrAreRefused` | `internal/paymentcsv` |
| | `TestAmbiguousFileSendsNothing` | `cmd/dovetail` |
| A6 | `TestColumnsHaveAnEffectOrAreRefused` | `internal/paymentcsv` |
| | `TestAmbiguousFileSendsNothing` | `cmd/dovetail` |
| A7 | `TestRunThatPaysNothingSaysSo` | `cmd/dovetail` |
| A8 | `TestRejectedRowsArePaidOnceByARetry` | `cmd/dovetail` |
| B1 | `TestRetainedBatchOutlivesTheRecentSet` | `internal/ledger` |
| | `TestValidatedBlockKeepsItsBatchesUntilItIsApplied` | `internal/node` |
| | `TestProposalOfTheOldestRecentBatchIsCertifiedAndStopsNoValidator` | `internal/node` |
| B2 | `TestVotesOfCancellingKeysSpoilNoQuorum` | `internal/consensus` |
| B3 | `TestBlocksWithBatchesAreRetainedForTheWholeRound` | `internal/consensus` |
| | `TestLedgerResumesAfterLateRevealAndRestart` | `internal/simulation` |
| B4 | `TestLedgerResumesAfterHundredsOfPeriods` | `internal/simulation` |
| B5 | `TestLateInvalidDealGivesNoFinalResultUntilItIsExcluded` | `internal/dkg` |
| | `TestLaunchWithAbsentAndCheatingFirm` | `e2e` |
| B6 | `TestLedgerResumesAfterAllSharesOfAnApprovedBeaconKeyAreLost` | `e2e` |
| C1 | `TestOnlyAValidatorWithRecentBlocksPassesForCurrent` | `internal/node` |
| | `TestClientPrefersACurrentValidator` | `internal/api` |
| | `TestFirmJoinsFirmLeavesAndBeaconKeyIsReplacedUnderLoad` | `e2e` |
| C2 | `TestRegistrationIsRefusedForAnotherValidator` | `e2e` |
| C3 | `TestFeedRefusesACursorBeyondItsEnd` | `internal/api` |
| | `TestPaymentCommands` | `cmd/dovetail` |
| C4 | `TestDiagnosisShowsNoHeightAfterTheDiskIsLost` | `internal/node` |
| | `TestStatusNeverHasARoundBelowItsHeight` | `internal/api` |
| C5 | `TestForkIsNamedWithItsProof` | `e2e` |
| C6 | `TestPowerLossAfterFailedSyncKeepsWhatTheRestartShowed` | `internal/ledger` |
| C7 | `TestTruncatedOrMissingIndexFileIsRebuiltBeforeOpenReturns` | `internal/ledger` |
| D1 | `TestAccessFollowsTheListenerAndNotTheRequest` | `internal/api` |
| D2 | `TestStalledBodiesOfSomeFirmsLeaveMemoryForOthers` | `internal/api` |
| D3 | `TestHistoryIsReadOnlyOnAWorker` | `internal/api` |
| | `TestEventStreamReplaysHistoryOnlyOnAWorker` | `internal/api` |
| | `TestWorkersServeTheCallerThatUsedLeastTime` | `internal/api` |
| D4 | `TestConnectionsCannotTakeTheDescriptorsOfStorage` | `e2e` |
| D5 | `TestFirmsBehindOneAddressShareConnectionsEqually` | `internal/api` |
| D6 | `TestEveryInputFileHasALimit` | `e2e` |
| E1 | `TestTransfersSettleAfterEveryPathMTUDrops` | `internal/node` |
| | `TestDiagnosisNamesAPathMTUBelowTheMinimum` | `internal/node` |
| E2 | `TestHostNameWithBothFamiliesUsesIPv6OnlyIfIPv4Fails` | `internal/transport` |
| E3 | `TestValidatorThatSendsFromAnotherAddressCommunicates` | `internal/transport` |
| | `TestPeerThatReceivesNothingBecomesUnreachable` | `internal/transport` |
| F1 | `TestPaymentsSettleDuringAndAfterJumpOfMostClocks` | `internal/node` |
| | `TestSlowClocksOfMoreThanOneThirdLeaveNoLongGap` | `internal/simulation` |
| F2 | `TestAnotherFirmCannotRegisterAPendingFirmKey` | `internal/ledger` |
| F3 | `TestWorkLimitFollowsStakeFromVersion2` | `internal/ledger` |
| F5 | `TestPublishedCasesHaveTheirStatedOutcome` | `internal/chaintest` |
| | `TestCertificateHasNoCommitteeAfterItsCommitFromVersion2` | `internal/consensus` |
| F6 | `TestMistypedCurrencyIsRefusedAndAccountsCanBeClosed` | `e2e` |

## Gaps that were closed

| Row | Gap | Change |
| --- | --- | --- |
| D3 | The worker limit was tested for feed pages only. The fault's event streams could bypass it | `TestEventStreamReplaysHistoryOnlyOnAWorker`, which does not pass if event streams take no worker |
| C3 | Only the API's refusal was tested, and not `transfer feed --follow` | One more command in `TestPaymentCommands` |

## Limits of the coverage

- B1: the test with real validators needs `-relisting`, which `.ci/run` passes. The other two always run.
- D1: the test clears `request.TLS` in a handler. It sends no HTTP/2 frame with `:scheme: http`.
- D3 and F3: the tests check the limit, and not the gap between blocks or the length of a round.
- D6: the test runs 13 command lines. Nothing finds a new command that reads a file without a limit.
- E1 and E2: the network is simulated, so no test exercises the kernel's fragmentation.
- F5: with the verifier's bound removed, the tests of package `verify` pass. The vector `committee_after_commit` in
  `internal/chaintest` fails.
