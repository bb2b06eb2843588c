# Review of the tests that fixes changed

A model that wrote none of these changes read every change to an existing test between 6024621 and 6a0643a. It asked whether the old assertion was wrong, and whether the new one is as strict.
The verdicts come from reading, except where a mutation is named. No old assertion had to come back, but three changes had lost coverage, which new tests restore.

## Coverage that was lost

| Test | Verdict | Restored by |
| --- | --- | --- |
| consensus/clock_test.go: two tests give their old block a batch | Right: the promise is about blocks with an entry, and an empty block 1 ms after its parent is now always accepted. But nothing refused another old empty block any more. The unchanged `TestOldBlockIsPreparedIfItIsLocked` and `TestOldBlockIsPreparedInThePeriodsThatNeedAnEmptyOne` use the accepted block, and each passed with its rule removed | `TestOldBlockWithEntriesIsPreparedIfItIsLocked` and `TestOldEmptyBlockIsPreparedOnlyInThePeriodsThatNeedOne`, which fail under those mutations |
| paymentrun: `TestNextPayrollUnderTheSameUUIDsNeedsConfirmation` was removed | Right: its 12 hours were the bug. Its cases "confirmed" and "no new row" had no successor | `TestNewSetOfUUIDsIsPaidOnceConfirmed` |
| `TestVerifyResumesExportsAndVerifiesOffline`: exit status 1 if nothing was compared | Right: 0 hid a fork. It was also the only check of a successful run without a new block | `TestVerifySucceedsWithoutANewBlock` |

## The old assertion was wrong, and the new one is as strict

| Test | Change | Why the old one was wrong |
| --- | --- | --- |
| `TestPrepareRefusesTheNextPayrollUnderTheSameUUIDs` | Refused at once, and a day later | It required the partial payment |
| `TestFileThatIsCutInsideARowIsRefused` | A total does not admit a row that lacks its last column | A total cannot show that a reference was lost |
| `TestFileOfTheFirstReleaseIsNotPaidAgain` | A refusal, and then `--earlier-run-ended`; the payments are checked as before | Nothing bounds an unmarked run |
| `TestResumedRunRecognizesItsRowsInFlight` | Exit status 6, with both counts | It counted another run's payments |
| connector/access_test.go | `#SECRET` and two secrets on a line grant nothing; token_file_test.go checks the errors | It required access for a commented-out secret |
| `TestResubmissionSettlesAtMostOnce` | `ACSC` for the plain message and the first resubmission | It required `RJCT` for a settled payment |
| connector/messages_test.go, samples_test.go | `AM05` without a status | `RJCT` for a request that names a settled payment by a wrong field invites a second payment |
| connector/message_ambiguity_test.go, message_outcomes_test.go | `PDNG` or a group status, with the same reason codes and amounts | The same transaction can settle in another message, so `RJCT` was not final |
| `TestLedgerHaltedByEmptyDisksSaysWhyAndResumesAfterRecovery` | One recovery with `--min-height`, and two more refusals | It repeated the recovery until the height was right |
| `TestSyncContinuesAfterPowerLossesAtItsSteps` | Catch-up is withheld until the import; seed, losses and assertions are unchanged | Blocks that slipped through made the sync unnecessary, so it did not end |
| lab/checker: "entry of no known transfer" | The injected transfer is also recorded as absent | An unanswered transfer is no creation of money. The old injection still fails the run, in unanswered_test.go |
| The console's halt test | 2,001 transfers from the TypeScript client, and the tile's new label | A payment file sends no row before its marker's block |
| Promise check: access.ts, flood.ts | Both triggers of `rate_limited` hold at any speed of the host; the rules are unchanged | A slow host missed the trigger |
| Promise check: `listMarkerIds` | Also the markers of UUID files, and two for each run | They are new entries. The bound still reports any further one |
| The script `core-expired-transfer-settles-after-halt` | Same trigger. It fails on any answer that calls the transfer dead during the halt, on a block dated after the expiry, and on disagreement. Its control still fails if the transfer settles | A prepared block may be certified already, so safety requires that it settles |

## Only stricter, or no assertion changed

| Kind | Files |
| --- | --- |
| Stricter | client/{dispatcher,fallback}_test.go, transport/pacer_test.go (see [loosened-tests.md](loosened-tests.md)), ledger/crash_test.go, the promise check's `retry` rule |
| Added cases | dataplane/deferral_test.go, the data plane's simulation tests, erasure, typescript/test/client.test.ts, the promise check's connector rules and its `checkpoint` workload |
| Signatures and fixtures | api/{fixture,fuzz}_test.go, h2server, node/{directory,driver}_test.go, dataplane/{fixture,parts}_test.go, `TestSecondProcessOnDataDirectoryIsRefused`, the console's mocks. The API fixture now signs certificates with its own validator, and access_height_test.go covers the other case |

## From a552e61 to 5fe9c33

A model reviewer that wrote none of these changes read them, and also the history since 6024621 of paymentrun/search_reach_test.go and deploy/alerts_test.yml.

| Test | Verdict |
| --- | --- |
| e2e `TestValidatorThatMissedTheReplacementOfItsPeersRejoins` | Stricter, but it was the only test of a rejoining by `bootstrap_peers`, and of the diagnosis that names it. Restored by `TestValidatorThatNoAddedPeerContactsRejoinsByBootstrapPeers` and `TestDiagnosisNamesBootstrapPeersAndOneEntryLetsAValidatorRejoin`, which fail if the entry is ignored |
| `TestValidatorThatMissedTwoRotationsRejoins` | Unchanged, but unlisted peers make endorsements unnecessary in it. Restored by `TestEndorsementsAloneLetAValidatorRejoin`, which fails if introductions are ignored |
| Promise check: `checkFileRun` | Status 5 is right, but its case lacked the refusal of `--new-rows` that status 1 has. Restored, with two altered histories |
| Two payment file tests expect status 5, not 1 | Right: status 1 says that nothing was sent, while an earlier run's rows are in flight |
| `TestIncompleteStatementIsSearchedAndANewBatchNeedsConfirmation` | Right: the old one paid without confirmation although history was unreadable |
| `TestValidatorIsAddedMovedAndRemovedUnderLoad` | Right: it read from a validator that may have left. The load and the assertions are unchanged |
| The lab's `twins` fault | Its timing changed, but it only gets longer, if the twins start late. The checker's deadlines still come from the schedule |
| `TestDiagnosisNamesASlowClockThatRefusesProposals` | Its assertions are unchanged. The filter keeps the trigger that the fix removed |
| The lowered allowance, the slow clock after a halt, the wrong balance | Expected failures became assertions |
| Scenarios, vectors, .ci/run, token files, history faults, `listSegments` | The same versions, seeds and limits, or added cases. `listSegments` leaves out the new markers. The simulators run at once with a Go timeout of 30 minutes instead of 10; their limits are in virtual time |
| search_reach_test.go, alerts_test.yml | The first was only added. The second gained cases, and one summary now says `rate_limited`, as the mempool does |

Each of the 14 tests with `require.ExpectFailure` was run, and showed the violation that its name and the README state. That call skips either way, so only their setup can fail a run.

`TestUnmarkedBatchBeyondTheSearchIsNotPaidAgain` showed a regression: the search's time limit ended before a payment that a552e61 found. [That limit is removed](../bugs/edited-batch-without-marker.md). The case now passes as `TestUnmarkedBatchInASlowArchiveIsNotPaidAgain`, which replaces the test of the time limit, and the expected failure exceeds the counted limits. `TestUnreadableStatementIsNoNegativeResult` replaces `TestIncompleteStatementIsSearchedAndANewBatchNeedsConfirmation`, which let `--new-rows` skip a broken connection. These three changes came after the review.

A model tester checked the changes after a0349cb. The replacement test, which now adds its validators with a small stake, is as strict; its old setup could reach the documented halt. The promise check allows one marker with a random ID
for each rerun. The search's tests are right, except that a truncated statement lost its case with `--new-rows`; files-lost-segment-blocks-new-batches.md restores it.

`TestSubmitSplitsAtTheRequestLimit` failed once on a busy host, because it expected two concurrent requests in order. It now accepts either order.

## After 29761ff

Model testers that wrote none of these changes judged them.

| Test | Verdict |
| --- | --- |
| `TestSubmitSplitsAtTheRequestLimit` | The old assertion was wrong: `Submit` promises the order of outcomes, not of requests. Each of four mutations of the limit fails it in 100 of 100 runs |
| Promise check: [a pending retry](../bugs/promise-check-pending-retry.md) | The old rule was wrong, and each condition of the exception is tested |
| Title samples that moved from accepted to refused without a control | Four had to move, because they have the form of a cut file's control. Moving `Payments: 2027` and `Payments` above `2027` was a loosening |
| The scripts `files-key-value-title-refused` and `files-identifier-in-title-refused` | They are wrong for six titles such as `Type,Payments` above `Company,4711`, which have the form of a count. Each refusal names the value, and `--control-total` settles it |
| `TestRunWithoutProofsDoesNotCountTheRowOfAnotherRun` | As strict. Without proofs, a run cannot know that a row is an earlier run's |
| `TestExpiredGroupIsNotRefusedWhileItsRenewalCanSettle` | Its expected failure demanded one remedy. The new tests are stricter |
| `TestTokenFileNeedsNoFinalLineBreak`, replaced | The old assertion was not wrong: it guarded a compatibility that the fix gives up, with an upgrade step. Added line breaks in access_test.go hid a change for a repeated secret |
| The archive's `hangingStore` and the test peers | Only new methods |
| dkg: `TestCheaterWithTwoConfirmationsLeavesOneFinalResult`, `TestDelayedConfirmation...` | The first is stricter. The second rightly drops a finality that no promise gives, and still asserts the refusal |
| dkg: `TestLateInvalidDeal...`, `TestLateMessagesDoNotChange...`, `TestEverySplitEndsWithAFinalResult` | The first needs `--absent`, which is a documented cost. The second no longer covers a quorum of first confirmations alone. The third is broader than the test that it replaces, but checks neither which result wins nor `--absent`. All three are restored below |
| The script `consensus-two-final-beacon-keys` | Wrong: its setup needs the first confirmations of 7 of 9 dealers to be final. Its replacement fails on 6024621, and also requires a final result and share recovery |
| The script `core-expired-transfer-settles-after-halt`, replaced again | The replacement is right, and fails on 6024621. It reads only three texts, and no payment file, group or ISO 20022 message |
| node/fork_test.go | Its setup moved; the assertions are the same |

## The key generation tests of 4fd843b and 3ddf43e

No existing test changed. dkg/precedence_test.go restores the lost coverage, and each test below was seen to fail under the mutations in its row.

| Test | Restores | Fails if |
| --- | --- | --- |
| `TestQuorumOfFirstConfirmationsKeepsItsResultAndIsNotFinal` | A quorum of first confirmations alone | Any quorum is final, as in 6024621; a late complaint voids a usable result; one commit decides |
| `TestSplitEndsWithTheResultThatMayBeFinalElsewhere` | Which result wins | A third of stake binds nobody; an abandoned result still binds; a firm without a deal counts as a dissenting dealer; a firm signs two first confirmations |
| `TestAbsentFirmsReleaseFirstConfirmationsOnlyAtAThirdOfStake` | The effect of `--absent` on a split | Absent firms do not count as faulty; any absent firm releases the others |
| `TestProvenInvalidDealIsExcludedWithoutAbsentFirms` | Finishing without `--absent`, once the dealer has answered. A silent dealer still needs it | An invalid answer proves no fault; cheaters do not count as faulty |
| `TestFirmLeavesItsFirstResultOnceAQuorumHasAnother` | | A quorum of other first confirmations releases no firm |
| `TestCheaterWithTwoConfirmationsLeavesOneFinalResult`, `TestNoDeliveryOrderGivesTwoFinalResults` | | Any quorum is final; one commit decides |
| `TestDelayedConfirmationLeavesOneFinalResult`, `TestLateInvalidDeal...` | | A first confirmation does not bind its firm |
| `TestEverySplitEndsWithAFinalResult`, `TestLateMessagesDoNotChange...` | | No firm commits |
| `TestFirmCommitsToOneResult`, `TestStageIsSigned` | | A firm may commit twice; the digest omits the stage |
| e2e `TestFirmsCommitToOneResultWithoutEveryDealer` | | Any quorum is final; `finalize` ignores the firm's own confirmations; ceremony.go is that before 3ddf43e |

Of 17 mutations of the dkg package, 7 failed none of its earlier tests of finality. One of them let a firm sign two first confirmations, on which safety rests. Each now fails a test.

## Changes after e99ed1a

A model tester who wrote none of these changes reviewed each, mostly with mutations.

| Test or script | Verdict |
| --- | --- |
| `TestUnsupportedVersionWarnsBeforeItIsActive`, `TestRetryBeforeTheFirstKnownHeightCountsOnce` | As strict, and stricter. The second checks neither the 2 s minimum nor the 15 s cap of the wait |
| `TestOwnTransferWithoutAMessageDoesNotAnswerForAReceivedMessage`, `TestJSONRefundDoesNotAnswerForAReceivedMessageWithAPlaceholderID` | The old expectations were wrong: one demanded a final status for a `MsgId` that no payment had, the other for a request that fits two payments |
| `TestJSONPaymentMatchesOnlyTheMessageIDOfItsGeneratedMessage` | The old `ACSC` for `NONREF` was not wrong. The fix gives it up, with an upgrade step |
| `TestUnreadableReturnDoesNotContradictItsReturnID` | 23e03a8 weakened it, and d583164 restored its assertions |
| `TestArrivingProofsLeaveTimeToWriteTheResults`, the title tests and the archive's fork tests | Stricter. 6552e6e, which undid half of 08d1fdc, made one an expected failure again |
| The process test of a second signal | It passed without the fix, so 01d477a added two that do not |
| The scripts `files-title-adjacent-numbers-refused` and `files-title-correct-control-refused` | They still fail for four titles, such as `Payments,2,814.00,Total`, each of which is ambiguous as text. `--control-total` settles them |

## The tests that changed after 1e819df6

A test may be replaced only by one as strict. A model that wrote none of the changes read each removed line of `git diff 1e819df6..23854311 -- '*_test.go'`, with its replacement. A script listed the changed numbers in tests that were added in that time, up to fdbb6601. The verdicts are model-labelled.

| Test | Change | Verdict | Now |
| --- | --- | --- | --- |
| `TestRoundsContinueWhileSiblingsWithholdConsensusMessages` (576c4c23) | It withholds only passes | **Weaker.** It caught the removal of the direct fallback in 2 of 6 runs | `TestDirectBroadcastsAloneCertifyBlocks` drops every broadcast through sites. It passed 20 of 20 runs, and had no block in 6 of 6 without the fallback. The unit test of the first direct step has literal steps |
| `TestLagWithinBlockSpreadIsNoFailureAtShortRounds` (acfa184a) | A lag of three blocks may repeat 150 transfers instead of none | **Weaker, by design:** 750 ms exceeds the new hedge delay. It also left a lag of two blocks untested | None at one and two blocks. At three, at most 120 in the first 2 s (100 to 112 in 60 runs), and none in the next 16 s. **The old limit at three blocks is not restored** |
| `TestAdmissionRefusesOnlyTheFirmWithABacklogAndNotDuringAHalt` (837796bc) | The refused backlog rose from 1 to 2 MB | **Weaker.** One of four firms is now guaranteed 1.4 MB | 1 MB again, among eight firms. Another test pins the guarantee |
| `TestCapacityDoublesWithTheLoadAndThenStaysUnderTheOneThatLostShards` (9bf4dc75) | It no longer expects a higher load to end the memory of a loss | **Weaker.** That rule was deleted for the proven rate, which has its own tests. But nothing checked the rounds until the memory ends | It asserts the rate of each of those rounds |
| `TestLossAtItsOwnHostDoesNotHoldBackTheLargestSender` (a31c8a43) | Its p99 may be 3 s instead of 2 s | **Weaker.** Its seed already took 2.17 s before that commit, and takes 2.36 s at fdbb6601 | **Not restored,** because the system misses it. See [proven-rate.md](../decisions/proven-rate.md#open) |
| `TestOnlyOvercommittedCoresGetTimerSlack` (939791fe) | It compares with the inherited slack | As strict: equality replaces an upper bound. It sets twice the threshold, because the threshold's slack equals the inherited one | Kept |
| `TestExecutionsOfLongRoundsFitTheDocumentedMemory` (b5f8d6bf) | Deleted | Stricter. It expected a failure. The limits no longer depend on the interval, so the passing test covers long rounds | Kept |
| The tests of default block limits (b5f8d6bf) | They follow the smaller default | As strict. The capacity scenarios' check moved to the lab's plan, with the same numbers | Kept |
| `TestManualHasTheClassOfEachElement` | The table lacks the carried elements | As strict. There are three classes, so any change of class still changes the table | Kept |
| Bulk order, another sender's payment, a status request's reads, brief delays of pings | Lower limits, more cases, or an assertion for an expected failure | Stricter | Kept |
| The transport's tests of loss | Their fixtures answer the pings that tell a lost pong from a late one | The same limits | Kept |
| Three tests of the listener, and one of outbound isolation | Moved | They still exist | Kept |
| 82 calls of `SkipInShortMode` | A short tier | CI still runs the full one | Kept |

The other changes rename, or follow a signature.

## The last changes before 0.5.0

A model that wrote none of the changes read each removed line of the tests from c4d35b18 on. The verdicts are model-labelled, and come from reading unless a mutation is named.

| Test or promise | Change | Verdict |
| --- | --- | --- |
| The promise check's `freshness` (517c8f8d) | 4 round intervals and at least 4 s, instead of 4 s | **As strict as the promise.** api.md of 78705e4 and `getStallTime` have that rule. Each earlier run had 500 ms rounds or shorter, whose limit is still 4.25 s. No altered history tests the limit at longer rounds |
| `TestDataOverloadNeitherStarvesFetchNorBuildsALongBacklog` (5aa0046f) | Data may wait 1 s instead of 0.5 s | **Weaker, by design:** it follows the [new limit](../decisions/drain-at-full-size.md), and now also bounds it from below. With the limit mutated, it fails at 0.5 and 1.5 s, and passes at 1.1 and 1.2 s |
| `TestStopDecision` (2f6219d0) | Other wording, and more cases | Stricter |
| `TestLocalBatchesAreNotFetched` (db6306f9) | It follows the new callback | As strict |
| guarantees.md: the pace of a slow quorum; the interval under overload (517c8f8d) | Votes must take under a minute; the onset is excepted | Weaker, and needed: the product did not keep the earlier wording |
| guarantees.md: an honest validator (517c8f8d) | It has no memory errors. Only `not_found` and `pending` had that condition | **Weaker than needed.** known-issues.md says that balances and outcomes are verified on each read, so only absences, rejection reasons and pages of history need it. The exception now names only those three |
| data-plane.md: a sibling that withholds (54e8511d) | It is not identified during a shortage of CPU time | Weaker, by design. Receivers repair the shards |

### `TestOperationIsAdmittedWhilePaymentsExhaustTheFirmsQuota`

It failed 5 of 60 runs, because its flood had left before its last check. The model that reviewed the changes above also replaced that check, so no other has reviewed it.

- **Cause.** The fixture lets each validator in turn obtain a block's batches, which can take 1.25 s for each. Every failure had two or three such waits after the proposal. At the proposal, 44 of the 50 MB still waited.
- **The rate is right.** The sender sends 6 MB in the first 2 s, against 3.6 MB before this work and 4.4 MB without 72539b70. It then goes on rising, on unlimited links whose quorum delay is 150 ms.
- **Now.** Over half of the flood must wait at the proposal, where the old check accepted one byte at a later time. It passed 96 of 96 runs, and failed 4 of 4 with the operations in their firm's flow of payments.

## Changes for 0.6.0

| Test | Change | Reason |
| --- | --- | --- |
| The API's archive fixture | Waits for a floor above the second segment, not at its end | At its end, the log still has that block, so `TestHandoffPageEndsBeforeAnUnavailableBlock` failed one run in five |
| `TestSweepFindsAPaymentThatNoEntryConcerns` | Runs under version 5 | It asserts the delay after `resume_firm` that version 6 removes |
| `TestSendAcceptsOnlyDefiniteOutcomes`, "revocation after pending" | One more request | A second validator confirms an expiry |
| `TestTraceNamesEachFaultAndNoneOnAHealthyNetwork`, `TestValidatorThatNoQuorumHearsIsNotReadyWithinFourSeconds` | They keep their network of version 5 | Version 6 changed their seats. The first then had no forward to lose. The second showed [an open bug](../bugs/isolation-verdict-waits-for-a-block.md), which has its own test |

Models that wrote none of the changes then read each changed test. The verdicts are model-labelled, and come from reading. All others are as strict as before, or assert the result that a fix changed.

| Test | Change | Verdict |
| --- | --- | --- |
| The three tests above that run under version 5 | They no longer run under the latest version | Narrower |
| `TestRestartWithClocksAhead…`, `TestDeclaredClocksOfAQuorum…`, `TestClocksOfUnderTwoThirds…`, `TestLedgerTimeAdvancesWithASlowClockAfterAHaltWithoutValidators`, and two tests of a validator that voted with a wrong clock | They wait for the correction of the clocks, or are replaced | Weaker, by design: [the pairs of histories](../decisions/agreed-clock.md) |
| `TestAdmissionRefusesOnlyTheFirmWithABacklogAndNotDuringAHalt` | It expects refusals in the first 4 s of a halt after an overload | Weaker |
| `TestFirstRunOnALaterNetworkNeedsNoHistory` | Renamed, because a first run now reads recent movements | Weaker, by design |
| `TestValidatorLosesItsPreference…` | 13 blocks instead of 6 before an observer blames a validator | Weaker, by design: a halt no longer counts |

The reviews also found six checks of the clocks and the data plane looser than their fixes needed, and their authors restored them. Nobody has reviewed those restorations, nor `TestFalseClockReports…`, whose limit its author raised from 1 to 5 minutes with the longer hold.
