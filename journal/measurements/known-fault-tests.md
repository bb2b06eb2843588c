# The tests of the known faults

The question: does each known fault have a passing test with its input? There were two lists, whose row numbers are unrelated.

## Faults of ec07d0b

A model that wrote none of the fixes read the tests' assertions against each row, and ran the Go tests. It read the browser tests of section G, and did not run them.
It did not run the existing tests against ec07d0b. F4 was not checked.

| Row | Tests | Package | Limit of the coverage |
| --- | --- | --- | --- |
| A1 | `TestOpenPaymentWithOtherContentIsNoConflict` | `internal/firm/connector` | JSON only. The promise check's `connector` workload has the concurrent load, also of messages |
| A2 | `TestStatusRequestNeverRejectsAPaymentInFlight`, `TestPayeeGetsTheStatusOfAnIncomingPayment` | `internal/firm/connector` | |
| A3 | `TestSettledReturnIsNotRefusedAtALaggingValidator` | `internal/firm/connector` | |
| A4 | `TestTransactionsAreTheSameIfTheirMeaningIs` | `internal/firm/connector` | |
| A5 | `TestIdentifiersOfAnAgentMustAgree` | `internal/firm/connector` | |
| A6 | `TestConditionOfSettlementIsHonoredOrRefused` | `internal/firm/connector` | |
| A7 | `TestPayeeGetsOnlyWhatWasParsed` | `internal/firm/connector` | |
| A8 | `TestAmbiguousKeyPaysNothing` | `internal/firm/connector` | |
| A9 | `TestNextPayrollUnderTheSameIDsIsNotPaidInPart`, `TestPrepareRefusesTheNextPayrollUnderTheSameUUIDs` | `cmd/dovetail`, `internal/firm/paymentrun` | The second was added by this review |
| A10 | `TestAnotherSpellingOfTheBatchNamePaysNothing`, `TestTypographicPunctuationIsTheSameBatchName` | `cmd/dovetail` | The second was added by this review |
| A11 | `TestChangedFileIsPaidOnceAfterItsRecordIsLost`, `TestRecordAndItsNewDirectoriesAreSynced` | `cmd/dovetail`, `internal/firm/paymentrun` | A run through a command or validator of ec07d0b leaves no marker, so the fault remains there |
| A12 | `TestAmountIsNeverWrittenInTheWrongUnit` | `internal/firm/connector` | The table is the project's own. The test pins five exponents |
| A13 | `TestAmbiguousIdentificationIsRefusedByName` | `internal/firm/connector` | Both inputs are refused with `CH21`, not paid |
| A14 | `TestPaymentsFromOneAccountSettleInRequestOrder` | `internal/firm/connector` | No other sender uses the account. One that empties it can still change which rows fail |
| B1 | `TestFundingHasItsIDAndReference`, `TestAgentFundsOnceAndSeesItsLimit` | `internal/firm/connector` | The first tests only the camt.054 encoder. This review made the second read camt.053 and camt.054 from a ledger |
| B2 | `TestEachIdentifierFindsItsPayment`, `TestMessageDoesNotAnswerForAnUnusedKey` | `internal/firm/connector` | `GET` has the outcome in `message`; see [payment-review.md](payment-review.md) |
| B3 | `TestPaymentOutlivesAChangeOfTheRoutingTable` | `internal/firm/connector` | |
| B4 | `TestGeneratedMessageCanBeReturnedByMirroringIt` | `internal/firm/connector` | |
| B5 | `TestUndecidedPaymentHasNoSuccessStatus`, `TestOpenPaymentWithOtherContentIsNoConflict` | `internal/firm/connector` | |
| C1 | `TestEveryStoredByteIsChargedToItsSigner` | `internal/validator/ledger` | 160 transactions, not 151 MiB |
| C2 | `TestEveryStoredByteIsChargedToItsSigner`, `TestCopiesOfTransfersArePrunedAndAValidatorCatchesUpOnTheStoredBlocks` | `internal/validator/ledger`, `internal/validator/node` | |
| C3 | `TestKeySearchGainsNoSeatsUnderAFallbackSeedFromVersion3` | `sortition` | It also shows the fault in version 2 |
| C4 | `TestKeySearchDoesNotMakeAValidatorTheBatcher` | `internal/validator/node` | Version 3. Before it, a validator follows the batchers that those of ec07d0b elect |
| C5 | `TestNewBlockAfterAHaltMustHaveARecentTimestamp` | `internal/validator/consensus` | |
| C6 | `TestProposalsThatAreNotCertifiedDoNotMoveTheClockOffset` | `internal/validator/consensus` | It checks the offset, not the gaps |
| C7 | `TestMidEpochHandoffDoesNotDelayCheckpointSync` | `internal/validator/node` | |
| D1 | `TestOtherLocalUserReadsOnlyPublicRoutesAndMetrics` | `internal/validator/api` | It lists another user as the operator, and does not change its own |
| D2 | `TestReferenceIsNotSentInPlaintextByDefault`, `TestOnlyTheTwoFirmsReadAReference` | `cmd/dovetail` | The statement is of the command's own payments, in the connector's format |
| D3 | `TestDocumentedBackupAndRestoreOmitTheVotes` | `e2e` | |
| E1 | `TestExcessIsRefusedAtOnceAndTheBudgetIsReturned`, `TestWorkIsBoundedByTheSizeOfTheDocument` | `internal/firm/connector`, `internal/firm/iso20022` | They check the budget and allocations. Only `BenchmarkConnectorMemory` checks the process's memory. The three inputs in turn, at one connector, peaked at 623 MiB in one run |
| E2 | `TestWorkIsBoundedByTheSizeOfTheDocument` | `internal/firm/iso20022` | A pacs.004, whose header takes the same code; allocation stands for CPU time |
| E3 | `TestIdleClientPaysThroughAFallbackAfterItsValidatorStops` | `client` | The client against a model of validators, without a connector |
| E4 | `TestReadinessFollowsTheValidators`, `TestUnsupportedVersionWarnsBeforeItIsActive` | `internal/firm/connector` | |
| E5 | `TestFullMessagesPassRoutersWithASmallMTUAndNoICMP` | `internal/validator/transport` | It needs network namespaces |
| E6 | `TestCheckpointsThatAllValidatorsLostAreRebuiltFromTheLog`, `TestDamagedChunkIsCountedUntilItsRepair` | `internal/validator/node`, `internal/validator/ledger` | Neither measures the pauses of catch-up |
| E7 | `TestDefaultsLetOneFirmSendThePeakAndTheCapacityScenarios`, `TestFirmBeyondItsAllowanceIsRateLimitedAtEveryValidator` | `internal/validator/ledger/execution`, `internal/validator/node` | The rate is checked by arithmetic, not under load. The second checks the alert's metric |
| E8 | `TestExpiringCertificateHasAMetricAStatusLineAndALogLine` | `e2e` | |
| E9 | `TestDiagnosisOfAnEmptyValidatorDoesNotAdviseAbandoningTheBeaconKey` | `internal/validator/node` | |
| F4 | `TestRetiredKeysSignNoReceiptForALaterHeightOrTime`, `TestVerifyReceiptWithStateRejectsRetiredKeys` | `verify`, `cmd/dovetail` | TypeScript has the same check in its vector tests |
| G1 | `checkFrozenValidator`, `checkTemporaryHalt`, `checkHalt` | `typescript/test/browser` | |
| G2 | `checkTemporaryHalt` | `typescript/test/browser` | 2,001 transfers |
| G3 | `checkConnectorPayment`, `checkSlowLookup`, `checkTemporaryHalt` | `typescript/test/browser` | |
| G4 | `checkConnectorPayment` | `typescript/test/browser` | |
| G5 | `checkQuorumWarning`, `checkWarnings`, `checkFrozenValidator` | `typescript/test/browser` | |
| G6 | `checkFilterAndFailedPoll`, `checkPhone` | `typescript/test/browser` | |

## Faults of the earlier list

The question: does each known fault of sections A to F have a test that would fail if the fault returned? F4 was not
checked. A model read the tests' assertions against each row. Only D3 and F5 were also checked with a mutation.

| Row | Test | Package |
| --- | --- | --- |
| A1 | `TestAddedRowIsPaidWhateverItsReference` | `cmd/dovetail` |
| | `TestAddedRowIsPaidThroughAValidatorThatLacksTheEarlierRun` | `cmd/dovetail` |
| | `TestFileOfTheFirstReleaseIsNotPaidAgain` | `cmd/dovetail` |
| A2 | `TestRewrittenReferencesAreFoundBeforeAnythingIsSent` | `cmd/dovetail` |
| A3 | `TestFileThatIsCutInsideARowIsRefused` | `internal/firm/paymentcsv` |
| | `TestAmountThatMayBeSplitAtACommaIsRefused` | `internal/firm/paymentcsv` |
| | `TestControlTotalsAndCount` | `internal/firm/paymentcsv` |
| | `TestAmbiguousFileSendsNothing` | `cmd/dovetail` |
| A4 | `TestStrayQuotesCannotAbsorbRows` | `internal/firm/paymentcsv` |
| | `TestAmbiguousFileSendsNothing` | `cmd/dovetail` |
| A5 | `TestColumnsHaveAnEffectOrAreRefused` | `internal/firm/paymentcsv` |
| | `TestAmbiguousFileSendsNothing` | `cmd/dovetail` |
| A6 | `TestColumnsHaveAnEffectOrAreRefused` | `internal/firm/paymentcsv` |
| | `TestAmbiguousFileSendsNothing` | `cmd/dovetail` |
| A7 | `TestRunThatPaysNothingSaysSo` | `cmd/dovetail` |
| A8 | `TestRejectedRowsArePaidOnceByARetry` | `cmd/dovetail` |
| B1 | `TestRetainedBatchOutlivesTheRecentSet` | `internal/validator/ledger` |
| | `TestValidatedBlockKeepsItsBatchesUntilItIsApplied` | `internal/validator/node` |
| | `TestProposalOfTheOldestRecentBatchIsCertifiedAndStopsNoValidator` | `internal/validator/node` |
| B2 | `TestVotesOfCancellingKeysSpoilNoQuorum` | `internal/validator/consensus` |
| B3 | `TestBlocksWithBatchesAreRetainedForTheWholeRound` | `internal/validator/consensus` |
| | `TestLedgerResumesAfterLateRevealAndRestart` | `internal/testtools/simulation` |
| B4 | `TestLedgerResumesAfterHundredsOfPeriods` | `internal/testtools/simulation` |
| B5 | `TestLateInvalidDealGivesNoFinalResultUntilItIsExcluded` | `internal/firm/dkg` |
| | `TestLaunchWithAbsentAndCheatingFirm` | `e2e` |
| B6 | `TestLedgerResumesAfterAllSharesOfAnApprovedBeaconKeyAreLost` | `e2e` |
| C1 | `TestOnlyAValidatorWithRecentBlocksPassesForCurrent` | `internal/validator/node` |
| | `TestClientPrefersACurrentValidator` | `internal/validator/api` |
| | `TestFirmJoinsFirmLeavesAndBeaconKeyIsReplacedUnderLoad` | `e2e` |
| C2 | `TestRegistrationIsRefusedForAnotherValidator` | `e2e` |
| C3 | `TestFeedRefusesACursorBeyondItsEnd` | `internal/validator/api` |
| | `TestPaymentCommands` | `cmd/dovetail` |
| C4 | `TestDiagnosisShowsNoHeightAfterTheDiskIsLost` | `internal/validator/node` |
| | `TestStatusNeverHasARoundBelowItsHeight` | `internal/validator/api` |
| C5 | `TestForkIsNamedWithItsProof` | `e2e` |
| C6 | `TestPowerLossAfterFailedSyncKeepsWhatTheRestartShowed` | `internal/validator/ledger` |
| C7 | `TestTruncatedOrMissingIndexFileIsRebuiltBeforeOpenReturns` | `internal/validator/ledger` |
| D1 | `TestAccessFollowsTheListenerAndNotTheRequest` | `internal/validator/api` |
| D2 | `TestStalledBodiesOfSomeFirmsLeaveMemoryForOthers` | `internal/validator/api` |
| D3 | `TestHistoryIsReadOnlyOnAWorker` | `internal/validator/api` |
| | `TestEventStreamReplaysHistoryOnlyOnAWorker` | `internal/validator/api` |
| | `TestWorkersServeTheCallerThatUsedLeastTime` | `internal/validator/api` |
| D4 | `TestConnectionsCannotTakeTheDescriptorsOfStorage` | `e2e` |
| D5 | `TestFirmsBehindOneAddressShareConnectionsEqually` | `internal/validator/api` |
| D6 | `TestEveryInputFileHasALimit` | `e2e` |
| E1 | `TestTransfersSettleAfterEveryPathMTUDrops` | `internal/validator/node` |
| | `TestDiagnosisNamesAPathMTUBelowTheMinimum` | `internal/validator/node` |
| E2 | `TestHostNameWithBothFamiliesUsesIPv6OnlyIfIPv4Fails` | `internal/validator/transport` |
| E3 | `TestValidatorThatSendsFromAnotherAddressCommunicates` | `internal/validator/transport` |
| | `TestPeerThatReceivesNothingBecomesUnreachable` | `internal/validator/transport` |
| F1 | `TestPaymentsSettleDuringAndAfterJumpOfMostClocks` | `internal/validator/node` |
| | `TestSlowClocksOfMoreThanOneThirdLeaveNoLongGap` | `internal/testtools/simulation` |
| F2 | `TestAnotherFirmCannotRegisterAPendingFirmKey` | `internal/validator/ledger` |
| F3 | `TestWorkLimitFollowsStakeFromVersion2` | `internal/validator/ledger` |
| F5 | `TestPublishedCasesHaveTheirStatedOutcome` | `internal/testtools/chaintest` |
| | `TestCertificateHasNoCommitteeAfterItsCommitFromVersion2` | `internal/validator/consensus` |
| F6 | `TestMistypedCurrencyIsRefusedAndAccountsCanBeClosed` | `e2e` |

### Gaps that were closed

| Row | Gap | Change |
| --- | --- | --- |
| D3 | The worker limit was tested for feed pages only. The fault's event streams could bypass it | `TestEventStreamReplaysHistoryOnlyOnAWorker`, which does not pass if event streams take no worker |
| C3 | Only the API's refusal was tested, and not `transfer feed --follow` | One more command in `TestPaymentCommands` |

### Limits of the coverage

- B1: the test with real validators needs `-relisting`, which `.ci/run` passes. The other two always run.
- D1: the test clears `request.TLS` in a handler. It sends no HTTP/2 frame with `:scheme: http`.
- D3 and F3: the tests check the limit, and not the gap between blocks or the length of a round.
- D6: the test runs 13 command lines. Nothing finds a new command that reads a file without a limit.
- E1 and E2: the network is simulated, so no test exercises the kernel's fragmentation.
- F5: with the verifier's bound removed, the tests of package `verify` pass. The vector `committee_after_commit` in
  `internal/testtools/chaintest` fails.
