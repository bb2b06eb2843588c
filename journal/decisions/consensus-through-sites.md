# Consensus broadcasts through sites

## Problem

Among 192 validators on 24 hosts, 1.39 bytes of shards entered a site for each payload byte: 1.18 of framing, times 1.10 of parity and 1.06 of hints. The rest was consensus, which every member got from outside.
That is a fixed 1.5 to 1.9 MB/s, so the 2,000-validator runs showed 2.6 at 4,000 transfers/s. By the same counters, a validator's uplink has these packets each second at 20,000/s: 1,250 shards, 375 consensus broadcasts,
110 stake votes and 270 others. A broadcast to 2,000 peers also occupies a test host's tunnel for about 60 ms, four times in a row on a round's path.

## Options

| Option | Verdict |
| --- | --- |
| The distributor names the origin, as it names a shard's relay | Consensus ignores a sender after three invalid messages. A faulty sibling could then silence any validator; or, if it were blamed itself, any validator could silence it |
| The origin encrypts a packet for each member, and the distributor forwards those | Authentic, but it saves no bytes |
| **One copy of the message, and a 25-byte seal for each member** | Chosen. A seal is AES-GCM under that member's session with no plaintext, and takes a counter of its replay window. Consensus sees the origin as the sender, and is unchanged |
| Two distributors for each message | Not built. It would hide a dead one, and halve the gain |

- Only a round's first attempt goes that way: period 0 up to committee step 1, without copies. Step 1 is included because it has twice the voters, in the rounds that make the p99.
  With everything sent through sites, `TestRoundsContinueWhileSiblingsWithholdConsensusMessages` failed 2 of 6 runs. As built, it passed 42 of 42. `TestDirectBroadcastsAloneCertifyBlocks` fails each such run.
- If no member passes anything on, step 2 first spreads the best priority, and only step 3 is left to agree. That test first dropped the siblings' own votes too, so the tallies of step 2 differed, and 3 of 96 runs lost
  a period. A direct step 1 would give a spare step, for about 65 broadcasts to every peer in each slow round.
- A message first went to the member at one index of every site. With that member faulty in each of four sites of three, half of the validators lacked the best priority, and 5 of 84 runs lost a period to that split.
  The index now differs by site, and none of 120 did.
- A sibling that withholds only consensus messages is not identified. Its site then lacks its share of each first attempt.
- The key of the distributor is the round, so a proposal does not overtake its priority more often. The timers read that as jitter.
- A distributor sends a copy for each sibling at the highest priority. Without a budget, 40 faulty validators within their message limit could fill 1 Gbit/s.
- No protocol version gates it: a validator that announces a site understands it.

## Results

24 validators in three sites on six cores, at 2,000 transfers/s with 250 ms rounds; three alternating runs of 20 s. One host has no tunnel, so it shows the cost and not the gain in time.

| | Direct | Through sites |
| --- | --- | --- |
| Bytes into a site for each payload byte | 2.02, 1.98, 2.00 | 1.71, 1.73, 1.66 |
| p50, ms | 566, 508, 530 | 504, 534, 543 |
| p99, ms | 822, 808, 764 | 730, 840, 808 |
| Rounds with split votes, of 80 | 12, 10, 15 | 13, 19, 18 |
| Cores | 0.132, 0.137, 0.149 | 0.140, 0.146, 0.142 |
| 32 validators, of which a quarter of stake is killed: p99 during the fault; longest interval. One run | 1,178; 449 | 1,174; 579 |

With both versions at once on six cores that were 82 to 92% busy, its p99 was 50 to 87 ms higher in each of four runs. So it costs a small network whose uplinks are free.

On 240 hosts, one run each:

| | Direct | Through sites |
| --- | --- | --- |
| `national-2000`, 20 s: certified each second; mean interval | 11,288; 978 ms | 13,966; 601 ms |
| The same: bytes into a site for each payload byte, with the repairs of that overload | 2.73 | 2.21 |
| `instant-wan-2000`: p99; bytes into a site. The direct run is of 448ca20b, so other changes count too | 1.22 s; 2.60 | 0.91 s; 1.86 |

Neither simulator models it.

## Verifying fewer votes

Consensus was then 26% of a validator's CPU time at 4,000/s, and VRF proofs 12%. Nothing was changed. A validator already stops at the threshold, and defers the votes for other blocks.
An ECVRF proof has a challenge instead of its two commitments, so proofs cannot be verified together. A validator that skipped some could store a certificate that no auditor accepts.
