# Statements were wrong without `floor`

Scripts: `storage-missing-floor-file`.

- **Found by** a model tester.
- **How it showed.** Without the file, a statement had status 200, no entries and genesis balances.
- **Cause.** A missing file read as floor 0, and the index was kept.
- **Fix.** `index/retained` has the floor too, and restores a missing, damaged or outdated file. For a directory without it, the start reads the first row that the index should have, and rebuilds the index if that is freed.
- **Cost.** A second small file write for each archived segment.
- **Tests.** `TestLostOrOutdatedFloorFileGivesNoWrongAnswer`.
