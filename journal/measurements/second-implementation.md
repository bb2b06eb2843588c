# A second implementation from the specification

**Problem.** An auditor or a member firm must be able to write a client and a verifier from `docs/` alone.

**Method.** `typescript/` was written by a model from `docs/`, the served OpenAPI document and `dovetail --help`,
without reading any Go source. Three checks followed:

| Check | Result |
| --- | --- |
| Every test vector, and a live cluster across a stake change | Passed on the first run. No encoding, digest or formula in the specification was wrong. |
| 39 receipt or genesis inputs and 3 chains, nearly all altered, given to both verifiers | They differed on JSON spellings, unknown fields and the order of snapshot checks. |
| Each of the TypeScript verifier's 29 chain and receipt checks disabled in turn | The vectors detected 24. |

## Corrections to the specification

| Gap | Correction |
| --- | --- |
| It did not say whether `"+2500"`, `"F02-7"`, uppercase hexadecimal or a missing zero field is valid. Go accepted them, and TypeScript did not. | Validators write one form. A verifier may reject other spellings, or read them as the same value. |
| It did not mention unknown fields. Go rejected them in a receipt, and TypeScript ignored them. | They are `malformed` in a receipt. |
| It did not mention repeated or wrong-case names. Go accepted a receipt with `"amount": "999999"` followed by `"Amount"` with the true value, which other JSON readers see as an altered amount. | A program acts on the values that its verifier returns. |
| `invalid_snapshot` had no order relative to H2 and R4. Go reported `wrong_snapshot`, and TypeScript `invalid_snapshot`. | The hash is compared first. |
| No rule enforced the genesis parameters' ranges. | A verifier refuses such a file. |
| R9's "limits of a Transfer" overlapped with `malformed`. | R9 lists them. |
| `GET /v1/blocks` returns no snapshots, and nothing said how to build records from it. | The specification says when to request one. |
| The statuses `expired` and `refused`, HTTP 202, `min_height` and the limit of `wait_ms` were missing. | Added. |
| It did not say which snapshot the `sortition` vectors use, or that an operation vector's `payload` is decoded. | Added. |
| It claimed that a verifier without some rule accepts that rule's vector. | Removed: see below. |

## Rules that the vectors did not cover

The vectors still passed without H6, R5, the handoff count of R3, the height of R8, or the transfer limits of R9.
`typescript/test/invalid-input.test.ts` covers the first three by their cause. The last two need a block signed by
colluding validators, and have no TypeScript test. The vectors also have only an even `epoch_rounds`, so the live
test uses 5 to cover the rounding in `seed_height`.

## Choice of library

`@noble/curves` has ZIP-215 verification, BLS12-381 with signatures in G1, and the Elligator 2 encoding to
edwards25519. It has no ECVRF, so `verifyVrf` composes RFC 9381's verification from those operations.
