# The manual had no size for queued payments and reservations

**Found by** a model tester, whose script measures 30,000 of each.

**Cause.** Each has three rows in the entry table, and its rows of the state table and their tombstones are in the change log. Headers commit to those bytes.

**Fix.** operations.md states the measured sizes. The format is unchanged, so only that script checks them.
