# A summary of 6024621 stalled a read-only validator, and counted as damage

- **Found by** a model tester.
- **How it showed.** An upgraded validator with read-only access to an intact archive stopped raising its floor while the writer ran 6024621. After any upgrade, searches raised `dovetail_history_damaged_objects` to 64.
- **Cause.** Since b10dda4 a summary without a hash was a damaged object, which must be replaced.
- **Fix.** Such a summary has a queue of its own, which no metric counts. If its replacement fails, the floor and the check go on, and one is tried again every 30 s.
- **Cost.** Searches read its children until a writer has replaced it: 7.1 s instead of 0.3 s for a statement over 1,050 segments, as the tester measured. Reading it would bring back the wrong statements of [forked siblings](storage-forked-sibling-replaces-segments.md).
- **Tests.** `summary_upgrade_test.go`.
