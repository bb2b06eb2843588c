# A live feed stopped at the settlements of archived payments

**Symptom.** After a checkpoint sync, 800 old queued payments settled. The payee's feed printed none in 120 s, and other firms' feeds got `overloaded`. A model tester found it.

**Cause.** Both the API and the page reader predicted from the start cursor whether a read needs the archive. A recent settlement needs its old payment, so those reads were serial, had no timeout, counted as a live feed, and continued after the client had left.

**Fix.** A page reads locally until an element needs the archive, and ends there. The next page then overlaps its reads, and has the page timeout. The API's reader has a hook before each read of the archive,
which applies `Prefer: recent` on every route, moves the request to the archive's class, and ends an abandoned one. A feed returns to the live class at the head.

**Cost.** One more short page wherever local elements precede an archived one.

**Not done.** Cancelling a read in flight with the request's context: concurrent requests share one load of an object, so one client's departure would fail the others.

**Tests.** `TestRecentPageEndsBeforeTheSettlementOfAnArchivedPayment`, `TestPreferRecentReadsNoArchiveOnAnyRoute`, `TestEventStreamLeavesTheArchiveClassOnceItIsLive`.
