# Outside verification speed

## Problem

The target is 100 blocks a second on one core at 2,000 validators, with a certificate under 12 kB. The first version verified
each block by itself and reached 91 to 94 blocks/s. Its profile for one block:

| Part | ms |
| --- | --- |
| 55 committee VRF proofs | 6.9 |
| 55 vote signatures, in one batch | 1.35 |
| Pairing check | 1.3 |
| Aggregate key: the total key minus the absent third | 0.9 |
| JSON | 0.3 |

## Options

**One batch of vote signatures, and one of pairings, across blocks.** Chosen. Five alternating runs over the same 200 blocks,
without JSON, on a busy machine:

| Blocks in a batch | Blocks/s |
| --- | --- |
| 1 | 106, 101, 103, 90, 101 |
| 20 | 104, 108, 116, 122, 112 |
| 200 | 111, 124, 114, 117, 113 |

The two batches were not measured separately. A failed batch is verified again block by block, to name the height and cause.
`dovetail verify --file` then ran at 102, 113 and 107 blocks/s, without its 0.6 to 0.7 s of start-up. On four cores, the
201 blocks and start-up took 0.84 s instead of 2.4 to 2.6 s.

An earlier comparison showed no gain (107 to 111 unbatched, then 96 to 106 batched). Its runs did not alternate, and other
load on the machine rose during them.

**One Miller loop for both pairings of a signature.** The guess was a clear gain over blst's `Verify`. Five runs gave 1.17 to
1.33 ms against 1.22 to 1.37 ms. That does not justify a pairing equation of our own, so it was removed; it is in commit f55220d.

**Faster VRF verification.** Not built. RFC 9381 proofs hold a challenge hash instead of the commitments, so they cannot be
batched, and anything else means our own implementation of the primitive. The proofs alone limit a core to about 145 blocks/s.

**Fewer votes.** A certificate needs only the threshold of 55 seats: 8,341 bytes. With all of the 100 expected votes it would
have about 14.9 kB and nearly twice the VRF cost, so both targets depend on validators trimming the quorum.

**blst's portable build** measured 1.70, 1.95 and 1.35 ms for each verification, against 1.69, 2.75 and 1.52 ms for the
default build. Its cost is below the noise, so releases can use it.

## Checking the forgeries

Each published forgery must break exactly one rule. Seventeen checks of the verifier were disabled or moved by one, one at a
time. Each time, that rule's forgeries were accepted with no other error, and no other case changed.
