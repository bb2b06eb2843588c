# The missing history was 0 on an empty disk

Scripts: `storage-missing-history-metric-zero`.

- **Found by** a model tester.
- **How it showed.** A script that followed the lost-disk procedure emptied every validator.
- **Cause.** `dovetail_missing_history_height` counted only blocks below an imported checkpoint.
- **Fix.** It is above 0 while the validator is not ready, lags, loads a checkpoint, or has not yet identified its archive.
- **Cost.** It is above 0 for a moment after each restart.
- **Tests.** `TestMissingHistoryHeightOfAnEmptyValidatorIsNotZero`.
