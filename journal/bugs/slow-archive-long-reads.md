# Long reads outlasted the client with a slow archive

- **Found by** a model's reading.
- **How it showed.** With an S3 archive at 150 ms and 600 archived blocks, `transfer rejected` and the rerun of a paid file always exited with 1 after 18 s, with "context canceled". Statements and reports succeeded only at a later attempt, from the cache. At 300 ms, a statement and a page of blocks failed too.
- **Cause.** Only the feed's pages were bounded by time. A list, a statement's page and a report's page of balances made all their round trips before the first byte. A lookup, a receipt and `GetStatement` had to end within one attempt's timeout.
- **Fix.** All those pages share the feed's bound, in `query/page_timeout.go`, and a page of blocks ends after 1 s of reads. A streamed response sends its buffer at the first element after 500 ms. The Go client limits only the silence of a response whose length follows history, and a timeout names its validator.
- **Cost.** Pages of archived history can be shorter than their limit. A late error breaks the response instead of becoming a problem. Blocks and a lookup's IDs are still read one at a time, so that no caller takes all 256 reads of the archive: `verify` needs a round trip or two for each archived block.
- **Test.** `TestEveryLongReadCompletesWithASlowArchive`.
