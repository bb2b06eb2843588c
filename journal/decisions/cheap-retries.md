# Cheap retries

## Problem

In `retry-storm-4`, clients time out after 500 ms and retry at any validator. An 8 s burst gave 4,500 outcomes/s, against 19,600/s with a 5 s timeout, and a lasting overload.
The API took 33 of a validator's 65 CPU seconds: 10 for signatures, and 13 for verified reads of settled entries. Retries of settled transfers were refused unread, like new ones.

## Design

| Change | Reason |
| --- | --- |
| `signature.ValidCache` holds the SHA-256 of each verified key, digest and signature. The mempool fills it too | A retry usually goes to another validator, which has verified those bytes only in a batch |
| The waiter table caches the outcomes of visible blocks | A hit replaces the verified read. A key of another firm never hits, so its lookup takes the same time as before |
| A request with a wait under 2 s is refused once its queue's delay exceeds a quarter of the wait | A queue of 500 ms served requests whose clients had left. Such a client retries at once, and a refused one backs off |
| That request is read even without capacity | Most such requests are retries, and only the body shows which have settled |

Both caches hold immutable facts, so no check of keys, access or expiry moved. A validator without submissions fills neither.

These were rejected by argument:

- No signature check if the content has a position: a forged copy would get the result instead of `invalid_signature`.
- Caching the answer `pending`: only the mempool knows whether it still holds the bytes. So a pending retry still costs two index lookups and the mempool's mutex.
- Reading every body without capacity: clients with long waits would pay for it in overloads that have few retries.

## Cost of a retry

`go test ./internal/validator/api -run '^$' -bench Retry`, on five cores of a busy guest, three alternating runs. CPU µs include the client and HTTP/2, and no mempool.

| Retry | Before | After |
| --- | --- | --- |
| Pending | 60, 64, 58 | 36, 37, 36 |
| Settled | 71, 79, 73 | 35, 33, 33 |

In a profile of the new code, `acceptRequest` took about 6 µs of that, of which 4 decoded the body. A settled retry takes three hashes and two lookups.

## The scenario

Four validators shared three cores, and the clients had two. The phases were 7, 8 and 24 to 26 s, and the rates were scaled. Other work used the same cores. **Each row is one run,
and differences under about 20% are noise.** "Normal" is the time from the burst's end until outcomes are within about a quarter of the offered rate, in steps of 4 s.

| Rates | Seed | Build | Steal time | Outcomes/s in the burst | Normal again |
| --- | --- | --- | --- | --- | --- |
| 40% | 504 | Before | 33% | 4,000 | Not in 16 s, when the run ended |
| | | Caches | 34% | 6,600 | 16 s |
| | | Caches, all bodies read | 27% | 5,900 | 16 s |
| | | The same, with a 4 s stall before the burst | 26% | 1,400 | No |
| | | Caches, queue of 100 ms | 26% | 7,500 | 12 s |
| | | Caches and both | 33% | 6,800 | 12 s |
| 50% | 504 | Before | 37% | 2,700 | No |
| | | Final | 34% | 6,100 | Not in 26 s, but draining |
| 50% | 665158736 | Before | 33% | 3,100 | No |
| | | Before, 5 s timeout | 38% | 5,100 | Still draining after 16 s, when the run ended |
| | | Before | 7% | 5,800 | 20 s |
| | | Final | 1% | 6,600 | 16 s |
| 75% | 665158736 | Before | 17% | 4,100 | No |
| | | Final | 18% | 4,900 | No |

The target is 16,000/s at full size, or 8,000/s at 50%. It was not reached, and the full size was not run. The gain is large on a starved host and small on a calm one.
Reading all bodies gained no throughput; it stays so that a settled retry gets its answer. A fixed queue limit of 100 ms refused requests under the base load too, so the limit follows the wait.

The guess that the two caches would suffice was wrong. At 75%, the profile no longer shows ledger reads among the large costs. The API's first signature checks took 12% of the CPU time,
decoding 7%, the signature and outcome lookups about 6%, and `SubmitAll` 5%. The base load alone then needed about all of the cores, while clients sent 300,000 retries a second.

## The missing verified blocks

One run with seed 665158736 had no verified block above height 50. The lab reads blocks one at a time, with the clients' timeout, on the connections of their submissions.
In a collapse of the old build with that seed, 14 of 82 block reads timed out, none was refused, and the verified chain stayed within one block of the head.
So the storm does starve these reads, but a complete stop was not reproduced, and that run's history was not examined.
