# The validator's CPU for each transfer, after the new data plane

## Problem

Backlog drains are CPU-bound, and `capacity-4.json` stopped near 62,000 transfers/s on a host that was 56% busy.

## Method

Profiles come from `dovetail-lab run --profile`. The 32-vCPU machine had a load of 50 to 160 from other work and no hardware
counters, so only CPU time is compared. Whole runs differ by 10% and more, and cannot show a smaller change.

| Share of CPU | Plain validator of `wan-64.json`, after the changes | Three of four validators at 30,000/s, after the changes |
| --- | --- | --- |
| Batch signature verification | 36% | 27% |
| System calls | 13% | 9% |
| SHA-256 | 7% | 7% |
| Allocation and garbage collection | 6% | 12% |
| The data plane's core and its sends, under the pool's mutex | 6% | 11% |
| HTTP handlers, with their part of the rows above | 7% | 28% |

## Changes

| Change | Before | After | Method |
| --- | --- | --- | --- |
| 1. A worker with a backlog verifies four batches in one call | 9.3 µs a signature | 7.1 µs | 60 keys, 256 against 1,024 signatures; second best of 25 calls |
| The same with 4 keys | 7.9 µs | 7.4 µs | |
| 2. A shard's proof is hashed only up to the first verified node | 0.79 s | 0.42 s | `BenchmarkAdd` of `internal/validator/erasure`, 2,000 batches; median of three alternating runs |
| 3. The API takes the pool's mutex once for 64 transactions | twice a transfer, once or twice a refusal | 1/64 times | by construction |

Change 1 is about 8% of a plain validator that has a backlog, and nothing otherwise: no batch waits for another. If the joint
check fails, each batch is checked alone, and its sender is penalized as before. Change 2 is about 1% of the CPU, but runs on the
receive goroutine under the mutex. It still compares the rest of the proof, because a relay sends that on. Change 3 saves no
measurable CPU in `BenchmarkSubmitAndWait` (25.6 against 25.8 µs), whose backend has no contention. In one lab run each, the API's
share of the mutex delay fell from 35% to 21%, under different outside load.

All three together, with the other commits of those 20 minutes: `wan-64.json` cut to 12 validators and 20 s, with the three builds running at the same time, in cores:

| Seed | d6fd23a | Before | After |
| --- | --- | --- | --- |
| 1 | 0.244 | 0.226 | 0.223 |
| 2 | 0.267 | 0.249 | 0.252 |
| 3 | 0.219 | 0.201 | 0.192 |

So at the usual load they gain nothing that these runs can show.

## What is left

- A signature costs 7 µs at best. Decompressing `R` is 41% of the verification profile and does not shrink with the batch; 2,048
  signatures cost 6.9 µs each. The library's choice of Straus's or Pippenger's method makes no step at its threshold of 190.
- The four SHA-256 passes (shard, batch, signing digest, content) are fixed by the formats.
- The busiest ingress validator held the pool's mutex for about 6 µs for each transfer of the network, which would be 60% of the time at
  100,000/s. A third is cache misses in the core's maps. Shard hashing, copying broadcasts, and the scan of forwarded submissions
  in `retryOverdueSubmissions` are about a tenth each. This is the largest serial stage in the profile. A saturated host cannot show
  whether it is the limit.
- Not built, because each is under 2% in the profiles: pooled request bodies, a hand-written JSON decoder (base64 is most of that
  cost), unreduced sums of the scalars, and keeping the batcher's parsed transactions.
