# Interfaces on a ledger of 10 million transfers

Driver: `internal/interfacebench`. The current table is in `docs/performance-interfaces.md`.

## What the first run showed

Lookups, bounded statements and one-shot commands cost about the same at 1,000 and at 10 million transfers. Three
operations did not.

| Operation | Small | Large |
| --- | --- | --- |
| First start | 0.14 s | 56.7 s; the next two starts took under 0.5 s |
| Feed page | 1.3 ms (6 kB) | 13.1 ms (342 kB) |
| Receipt | 2.6 ms | 23 ms |

**Start-up.** The first guess was a cold page cache or the restart fence. The index files' times showed a full rebuild. The
ledger had been built by a binary from before a change of the checkpoint's layout, so the checkpoint read as damaged. That is the
designed recovery, and it gave the rebuild rate: 176,000 transfers/s. An ordinary start needed no change.

**Feed.** A page decoded every row of each 512-row chunk, although 59 of 60 belong to other firms. Three alternating runs
(`-only feed`, seeds 11 to 13) on a shared machine:

| Version | Page, median ms | `transfer feed` of 84 MB, s |
| --- | --- | --- |
| Before | 13.5, 12.9, 18.1 | 5.6, 6.2, 8.0 |
| Compare the firm in the encoded row, and reuse one buffer | 9.6, 9.3, 8.3 | 4.8, 5.1, 5.6 |
| Also request the next page while printing (the command only) | 9.5, 12.3, 8.9 | 3.8, 5.8, 3.9 |

Both are kept. The second gained in two runs of three; in the other, the unchanged page request was slow too. A page now
costs about as much for each byte as a statement (24 and 26 ms for each MB). One posting for each movement would remove the
remaining scan, but add 32 bytes of index to each transfer on the commit path. It was not built.

**Receipt.** It hashes its block, here 14,000 entries, so it does not grow with the history. Stored leaves would add 32 bytes to
each transfer, and a cache helps only repeated requests for one block. Neither was built.

## Strict JSON

`encoding/json` accepted `"amount":"999999"` followed by `"Amount"` with the true value, even with `DisallowUnknownFields`.
`github.com/go-json-experiment/json`, the source of `encoding/json/v2`, matches exact names and rejects repeated ones in its
one pass. A check of our own would have needed a second pass and a copy of the field rules. `internal/strictjson` is its
only importer, so moving to the standard library's version changes one file.

## Edited rows of a batch

A derived ID covers the row's accounts and amount, so an edited row was paid again without a warning. Options, none timed:

| Option | Problem |
| --- | --- |
| ID from the row's index | Sorting the file, or an edit while rows are in flight, pays a row under two indexes. |
| A marker entry whose content is the file's hash | It works on every machine, but needs a payment that is meant to be rejected. |
| Search the feed for IDs of the batch | Its cost is the firm's whole history. |
| A local record of the batch's IDs, and a sample of lookups without one | Chosen. Another machine misses an edit if no sampled row was paid. |
