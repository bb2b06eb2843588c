# Ed25519 batch verification

## Problem

Every validator checks 4,000 signatures a second, from about 60 keys, with a budget of about 0.06 core: 15 µs each. Single
verification takes 31 to 42 µs. Batch and single verification must also agree on every input, or validators would disagree
on whether a batch is valid.

## Options

Microseconds for each signature, 60 keys, one core; three alternating runs of `BenchmarkVerifyBatch` on a busy machine:

| Batch size | 50 | 100 | 200 | 400 |
| --- | --- | --- | --- | --- |
| voi's `BatchVerifier` | 32, 32, 26 | 30, 30, 21 | 28, 26, 17 | 26, 24, 20 |
| Merged and cached keys, on voi's group operations | 18, 21, 15 | 19, 19, 16 | 15, 15, 11 | 10, 13, 8.5 |

The chosen version adds up the coefficients of a repeated key, so the key costs one 253-bit multiplication for each batch.
It also caches up to 512 decompressed keys with their tables. The two changes were not measured separately.

Size 100 is no cheaper than size 50. The library uses Straus's method below 190 terms, which allocates about 2 kB of tables
for each signature; Pippenger's method above that allocates about 0.6 kB. So the budget is met at about 200 signatures for
each batch, and missed by up to a third at 50 to 100. Larger batches are the remaining gain.

## Finding invalid signatures

`FindInvalid` retries in groups of 16, and then verifies each member of a failed group. Bisection was not built: if every
signature is invalid it verifies each one in `log2(n)` batches, and the sender chooses that case.

## Agreement

The check is cofactored and accepts non-canonical points, as ZIP-215 requires. The 196 small-order combinations, mixed-order
and unreduced signatures give the same result alone, in a batch and in `FindInvalid`. Registration refuses small-order keys,
for which anyone can sign.

[transfer-cpu.md](transfer-cpu.md) has the later changes: hints, shorter coefficients and larger calls.
