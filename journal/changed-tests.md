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
