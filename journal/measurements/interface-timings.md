# Interfaces on a ledger of 10 million transfers

Driver: `internal/testtools/interfacebench`. The later table is in [figures-before-0.5.md](figures-before-0.5.md).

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
each transfer, and a cache helps only repeated requests for one block. Neither was built at first.

That underrated the cache. A firm that keeps a receipt for each transfer asks for thousands of one block, so the cost for each block
was quadratic. The ledger now keeps the salts and Merkle levels of 16 blocks, 96 bytes for each entry and 12 MiB at most. Three
alternating runs (`-only receipt`, seeds 21 to 23), median ms on a shared machine:

| Version | Among 2,000 consecutive transfers | Random transfer |
| --- | --- | --- |
| Before | 13.1, 12.8, 11.7 | 18.6, 19.7, 17.2 |
| Cached trees | 0.58, 0.58, 0.56 | 19.0, 17.7, 16.4 |

A block's first receipt still hashes the block. Hashing it on several cores was not tried: it saves no CPU, and takes cores from
consensus.

## Event stream, launch and administration

Every path of the OpenAPI document and every command now has a row, except `help` and `completion`.

**Event stream.** The first event takes 2 ms, and a live event arrives with the payer's outcome. The busiest firm's history,
688 MB, takes 10.6 s. That is as fast for each byte as the other reads, so nothing was changed.

**`genesis assemble`** had the worst gap: 2.9 s for 2,000 validators against about 30 ms for 4. It checked one member file after
another, although the commands that read its output checked the same proofs in parallel. Three alternating runs:

| Version | Seconds | CPU-seconds |
| --- | --- | --- |
| Before | 2.43, 2.43, 2.66 | 3.2, 3.1, 3.5 |
| Files in parallel | 0.31, 0.29, 0.32 | 3.6, 3.6, 3.7 |

`genesis finalize`, 1.7 s, is now the slowest offline command. A firm runs it once, so it was left.

**Most validators down.** With 8 of 2,000 validators running, rounds kept their 250 ms (229 blocks in 59 s), but a transfer or an
operation took 0.7 to 5 s instead of one or two rounds. The cause was not investigated.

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
