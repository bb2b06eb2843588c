# An archived feed outlasted the client

Scripts: `storage-archived-feed-timeout`.

- **Found by** a model tester.
- **How it showed.** With an archive at 20 ms, `firm report` and `transfer feed` always failed for a firm with few payments.
- **Cause.** A page of 1,000 movements made two round trips for each block, one after the other, before its first byte.
- **Fix.** It reads 16 blocks at once. Each of its two steps starts no further read after 1 s, and the page then ends with `has_more`. An event stream is flushed after such a page. So an abandoned request also ends within a page.
- **Cost.** A page of archived movements can be shorter than its limit.
- **Tests.** `TestPagesOfAnArchivedFeedEndInTimeAndHaveEveryMovement`.
