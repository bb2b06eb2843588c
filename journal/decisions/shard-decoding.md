# Decoding a broadcast

## Problem

Every validator hashed each shard, ran Leopard's decoder, encoded the payload again, hashed the rest and rebuilt the tree. Then it hashed the same bytes once more, for the batch's hash.
In a site, seven of eight shards had just been verified by a sibling. Among 16 validators at 20,000 transfers/s, that was 1.6 µs of a transfer's 23.5.

The limit for a batch of 128 KiB is about 60 µs: a copy into cleared memory (15), the hashes of an eighth of the shards (20), and one pass of the encoder (25).

## Options

`BenchmarkReceive` in `erasure`: µs for 128 KiB, as the median of four alternating runs on a shared host. Each row includes those above it.

| | 11 parity shards | 56 |
| --- | --- | --- |
| Before | 282 | 454 |
| A digest in the payload replaces the second encoding | 260 | 330 |
| A sibling's shards are not hashed (sites of eight) | 141 | 187 |
| A linear system replaces Leopard's decoder, for up to 20 missing shards | 95 | 174 |
| All of that for a site of one; for a payload of protocol version 4 | 210; 274 | 309; 476 |

**The digest.** The header's hash prefix has only 64 bits, and the header has no room for more. So the payload starts with a full digest over the batch's hash and the hints, and the Merkle proof of
the first shard authenticates that. If that shard was recovered, the second one's proof has its leaf. If both are missing, or the digest does not match, the earlier check runs.

- A sender whose shards are no codeword is now rejected only by the validators whose subset shows that. It could always send some validators a valid broadcast and others an invalid one.
- The tree is completed only to serve a repair. A validator that then finds another root serves nothing, because the requester would count those shards against it.

**Deferred checks.** A sibling's shard is stored with its proof. If the digest fails, those proofs name the damaged shards, the collection resumes without them, and that sibling's shards are checked on arrival from then on.
So a faulty sibling costs the batches in flight one repair, once. Passing shards without proofs would save 14% of the bytes on the LAN, but nothing would then identify that sibling.

**The linear system.** Leopard's decoder transforms 256 shards twice, whatever is missing. Encoding the held shards and solving for the rest costs the square of the missing count, and half as much again as Leopard's
decoder at 37, so both stay. The library multiplies slices only in the polynomial basis, so the missing shards are converted from and to Leopard's Cantor basis, which takes a fifth of the time.
