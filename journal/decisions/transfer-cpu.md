# The CPU time for each transfer

## Problem

On the test hosts a validator gets about 0.55 core, which is 27 µs for each of 20,000 transfers a second. Among 2,000 validators, ff1213b took 44 µs for each received transfer:
signatures 12, the transport 9, the ledger's lookups 3.7, SHA-256 2.7. Longer runs cost more, because the index grows and the state checks start.

## Method

`national-12.json` cut to four validators of two firms on five cores, with 12,000 transfers/s for 40 s and `firm_zipf` 5. Three runs of ff1213b alternated with three of that commit and only these changes.
Figures are medians of the CPU profiles, in µs for each transfer. The machine was shared, and one build varied by a fifth between minutes. No run had a violation.

| A validator without clients | Before | After | Limit, and how it is counted |
| --- | --- | --- | --- |
| Signatures | 13.8 | 5.9 | 4: 22 point additions of the library, SHA-512 and the hint's check |
| SHA-256 | 3.2 | 3.2 | 2.4: four passes over the bytes and four short digests, which the formats fix |
| Lookups of IDs and balances on arrival | 3.9 | 1.4 | 0.7: a cache miss for each key and run, overlapped |
| State checks | 2.2 | 0.2 | |
| Receiving, with shard hashes and the lab's shaper | 3.2 | 3.7 | Belongs to the transport |
| Sending | 1.4 | 1.8 | The same |
| Consensus | 1.8 | 1.8 | Fixed for each round |
| Allocation and collection, partly in other rows | 1.7 | 1.4 | 0.4: only the batch itself, of today's 4.7 kB |
| Log writes; decoding; execution; compaction | 0.8; 0.7; 0.8; 0.5 | 0.6; 0.8; 0.6; 0.6 | Each within twice its copies |
| **In all,** each run | **39.7, 41.9, 39.0** | **27.1, 27.0, 27.8** | |
| The gateway with most of the load | 57.2, 60.7, 55.4 | 45.5, 45.5, 47.2 | |
| The p99 wait, in ms | 1,315, 992, 922 | 802, 854, 806 | |

In one run of three validators with one thread each, at 20,000/s for 70 s, the two without clients took 21.8 µs. The third took all requests at 45 µs, which saturated its thread.

## Signatures

`BenchmarkVerifyBatch` with 60 keys; medians of five runs. Each row includes those above it.

| µs for each signature, in a call of | 64 | 256 | 512 | 1,024 |
| --- | --- | --- | --- | --- |
| Before | 20.1 | 13.7 | 13.1 | 11.7 |
| With hints | 14.3 | 9.4 | 8.0 | 6.6 |
| Sums of scalars in `math/big`, reduced once | 13.7 | 7.4 | 6.5 | 5.4 |
| Coefficients of 80 bits instead of 128 (not kept) | 14.6 | 6.8 | 5.4 | 4.5 |

**Hints.** A signature has only the y coordinate of R, and each of 2,000 validators spent 5 µs on the square root for x. The sender has computed x, so it now broadcasts it beside the batch. A receiver checks that (x, y) is
on the curve and that x has the stated sign. Only the decompressed point passes both. Anything else falls back to the square root, so a hint changes no verdict, and nobody is trusted. The batch, its hash and the stored bytes are unchanged.

- The cost is 32 bytes for each transaction: received bytes rose from 1.35 to 1.43 for each payload byte, and a full link carries 6% fewer transfers of 500 bytes. Omitting hints on slow links was not built: a validator
  that is short of CPU time measures a slow link too, and would omit them when they matter most.
- curve25519-voi cannot build a point from coordinates, and filippo.io/edwards25519 multiplies at half its speed. So the second checks the point, and its limbs are copied into the first with `unsafe`. A check of the base point at start-up
  disables hints where the representations differ; the build tag `force32bit` shows that.
- The sender finds x in a table without keys, which its own verification filled. That needed no change in the API or the queues.

**80 bits.** The coefficients are secret and drawn for each call, so their length bounds an online guess, not an offline search. If 2,000 validators each got 1,000 forged batches a second for a century, the chance that
one of them accepts one would be 2^-27. A wrong certificate needs a third of the stake to err on the same batch. **It was not kept:** commit a75adfe has it, and the totals above include its gain of 1 µs.
That is 4% of a transfer, and no speed here may be bought with a lower security level than that of the signatures.

**Gathering.** A call has a fixed cost of about 1 ms, because the library sums its buckets over all 253 bits. A worker waited 10 ms for at most four batches, and a fifth of the signature time among 2,000 validators was in calls of under
190 signatures. It now starts one call every 25 ms, for up to twelve batches or 512 KiB, and a proposal or a build does not wait. **The small runs cannot show a gain,** because their one sender cuts large batches: the ratio of signatures to SHA-256 was
1.97 before and 1.99 after at 12,000/s, and 2.6 and 2.0 at 4,000/s, in one run each. The p50 wait changed by 19 and −1 ms. By the table, batches of 100 signatures gain 1 to 2 µs at 20,000/s.

Not built, by counting additions: a bucket method of our own on the public `Add`, which is not vectorized and gains 0.3 µs; sparse coefficients, which gain 0.6 µs and depend on the library's window; longer waits, because the library's
window grows with the call and 1,000 signatures cost about as much each as 499.

## The ledger's lookups

| Change | Before | After | Method |
| --- | --- | --- | --- |
| One Bloom filter for many unflushed blocks. Short rounds had raised their number to as many as 128 | 4.6 | 1.4 | The run above, once each |
| The same at 4,000/s | 10.2 | 1.1 | |
| A table that predicts a balance's page | 17.7 | 14.8 | `BenchmarkStoredBalances`, 50 million accounts; median of three |
| 128 MiB of resident filters instead of 16 | 14.8 | 6.0 | |
| Their cache misses overlap | 6.0 | 4.9 | |
| The state check looks up 500 rows a second, not 5,000 | 2.2 | 0.2 | The runs above, with the filter and the table |
| The retry caches of a gateway use `hashtable`, and insert in batches | 1.5 | 0.7 | The runs above |

The benchmark shows what no short run does: after 20 minutes, stored balances alone would have cost 18 µs. What remains is a `pread` for each account. The scrub of balances now takes 2,000 a second, like that of IDs, instead of 8,192.
Both slower checks only delay the detection of a wrong stored value.

## What stands in the way

- **Small requests.** With four transfers in a request, an ingress validator took 141 µs at 4,000/s, in a run where the others took 43. Signatures are 23 of the difference, and most of the rest is net/http's cost for a request.
  The target of 60 needs another HTTP/2 server, as the connector has, under all of the API's limits. The Go client's larger requests add about 19 µs.
- **Allocation** is 4.7 kB for each transfer, at over twenty places, and the largest is the batch. Collection alone is 0.3 µs, so the heap policy stays.
- **A copy of a transaction in a second batch** is verified again. Skipping that safely needs its hash in a cache, at 0.4 µs for every transfer, and saves 5 µs only for copies.
