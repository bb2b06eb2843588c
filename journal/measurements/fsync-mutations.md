# Does a test fail without each fsync?

## Method

`internal/vfs/memfs` keeps what was synced, and any subset of the other sectors, file sizes and directory
entries. The crash tests take such an image before every file operation of a run with votes, commits,
checkpoints and a merge. They also take the image of a killed process, restart on it, and then cut the power.

Each call below was replaced in turn by one that returns nil, through `go test -overlay`. The tests that count or
fail fsyncs in the ledger were skipped, so that a mutation had to lose data to be caught.

| Function | Removed call | A test that fails |
| --- | --- | --- |
| `loadCheckpoint` | directory sync after reading the checkpoint | `TestPowerLossAfterKillKeepsWhatTheRestartShowed` |
| `loadCheckpoint` | directory sync after removing it for a rebuild | `TestPowerLossDuringRebuildRecovers` |
| `writeCheckpoint` | table sync | `TestPowerLossAtEveryOperationKeepsAcknowledgedData` |
| `writeCheckpoint` | directory sync for the runs | `TestPowerLossAtEveryOperationKeepsAcknowledgedData` |
| `appendBlockRecord` | log sync | `TestLedgerMatchesModel` |
| `commitBlock` | commit register write | `TestRandomDamageIsNeverServedAndIsRepaired` |
| `replayBlocks` | commit register write | `TestBlockThatOnlyARestartShowedIsNotTakenForTorn` |
| `writeVoteFile` | log sync | `TestPowerLossAtEveryOperationKeepsAcknowledgedData` |
| `replaceBlockRecord` | block table sync | `TestEachRepairIsDurable` |
| `RepairBatch` | log sync | `TestEachRepairIsDurable` |
| `dataDirectory.create` | parent directory sync | `TestEachRepairIsDurable` |
| `makeSubdirectories` | directory sync | `TestPowerLossAfterKillKeepsWhatTheRestartShowed` |
| `Log.Scan` | directory sync | `TestPowerLossAfterKillKeepsWhatTheRestartShowed` |
| `scanSegment` | segment sync | `TestPowerLossAfterKillKeepsWhatTheRestartShowed` |
| `syncAll` | segment sync | `TestPowerLossAtEveryOperationKeepsAcknowledgedData` |
| `syncAll` | directory sync | `TestLedgerMatchesModel` |
| `CreateRegister` | directory sync after removal | `TestInterruptedRecreationNeverGivesAnOlderValue` |
| `CreateRegister` | directory sync after creation | `TestInterruptedRecreationNeverGivesAnOlderValue` |
| `Register.load` | file sync | `TestPowerLossAfterKillKeepsWhatTheRestartShowed` |
| `writeSectors` | file sync | `TestRegisterHasTheOldOrNewValueAfterATornWrite` |
| `writeRecords` | final run sync | `TestPowerLossAfterKillKeepsWhatTheRestartShowed` |
| `writeRecords` | periodic sync, which only limits dirty pages | `TestFilterRejectsMostAbsentKeysAndALargeRunSyncsInParts`, by counting |
| `ReplaceFile` | file sync | `TestPowerLossAtEveryOperationKeepsAcknowledgedData` |
| `ReplaceFile` | directory sync | `TestPowerLossAtEveryOperationKeepsAcknowledgedData` |

## What the first pass found

- The commit register write in `replayBlocks` survived. It matters only if a block is first shown after a restart,
  and is then damaged. The test in the table was added for it.
- Without the table sync, the scrub test hung instead of failing, because it waited on a channel with no timeout.
  It now checks the height first, and has a timeout.

The `fdatasync` system call inside `vfs.OS` is below this model, and no test here covers its removal.
