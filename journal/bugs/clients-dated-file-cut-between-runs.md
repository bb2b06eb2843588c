# A dated file of UUIDs was paid in part after it was cut

A model tester found it. In `clients-dated-file-cut-between-runs`, the cut file had no record and no marker, because both derive from all of its rows.

**Cause.** Nothing identified the file after it had lost rows.

**Fix.** The first marker of such a file has a copy whose ID derives from the first row, which a cut file keeps. It has the row count.

**Cost.** One more rejected transfer and one lookup for each such file.

**Tests.** `TestDatedFileOfUUIDsThatLostRowsNeedsItsCount`.
