# A test failed when other processes wrote to the disk

- **Found by** a run of `.ci/run`.
- **Symptom.** `TestBuildingBlockChangesNoMetricLogMessageOrDiagnosis` saw the diagnosis change: its free disk space went from 68.2 to 68.1 GB.
- **Cause.** The test ignored the disk's metrics, but not the same figure in the diagnosis. That is rounded to 100 MB, so other packages' tests rarely moved it during a build.
- **Fix.** The test ignores the remaining disk space there too, and still compares everything else.
- **Check.** Beside a loop that allocates and frees 300 MB, the old test failed 89 of 100 runs, and the new one none.
