# Congestion control in the data plane

## Problem

The first data plane had only fixed quotas (10 MB/s), and answered loss by sending more: more parity, shards
through other relays, repair requests, and the same transactions in new batches. When links or CPUs carried
less than the quota, that never ended.

- `jitter-64.json` on 8 saturated machines halted at the first loaded block: 118 GB sent for 32 GB received.
- `wan-64.json` with 6 s at 40,000/s on one host had a 47 s gap, and 281,000 of 310,000 transfers were
  unresolved 60 s after the load.

The quota also counted only decoded batches, so admission opened further as decoding failed.

## Design

Each validator estimates the capacity from the loss and validation delay of the broadcasts that it receives,
and ingress, batchers, repair and proposers all obey it; `docs/data-plane.md` has the rules. A TCP-like window
on each batcher's own echoes was considered and not built: ingress validators, which must refuse the excess,
would not see it.

## Measurements

Real processes on a shared, busy host; one run each. Several changes landed between rows, so their separate
gains are not known. The scenario is 24 validators with 300 ms of jitter at 4,000/s, with every link cut to
25 Mbit/s (3.1 MB/s, where 3.7 MB/s are needed) for 25 s; 30 s in the first row.

| Version | Longest gap | Outcome |
| --- | --- | --- |
| Capacity shrinks every quota; 15% parity; growth unchecked | 11.6 s | over 1,600 transfers unresolved 60 s after the load |
| Capacity shrinks only admission; 30% parity; growth tied to the load; four batchers; proposals wait for repair | 6.8 s | all certified; capacity fell to its floor |
| Decrease from the load; late shards are not lost; admission frozen while a block is late | 4.8 s | all certified; about 1,700/s while limited; p99 near normal 8 s after the links recovered |

The first version failed because each validator refused batches by its own shrunken quota (16,334 refusals),
and the refused ones had to be pulled whole. Its 15% of parity also broke at the loss that the controller
needs as its signal.

| Overload: 6 s at 40,000/s | Longest gap | Outcome |
| --- | --- | --- |
| 64 validators, which the host cannot run at the 10 MB/s quota; before the late-block rule | 11.6 s | all certified |
| 16 validators | 2.3 s | about 21,000/s certified, the rest refused and retried |

## What failed

- Shards were counted as lost at the repair deadline. That deadline follows the measured spread, which lags
  when jitter rises, so a healthy `jitter-64.json` entered economy mode: 815 refusals and a p99 of 4.8 s. With
  350 ms of grace, the next run had none and 3.87 s.
- After a 40 s partition of 30 validators, growing the block limit fourfold with each block gave a 7 s gap at
  the first large block. Doubling gave at most 4 s. Both were back under 3 s about 16 s after healing.

## Open

Throughput under a bandwidth limit is about 28% of the link rate, where the overhead alone would allow about 60%.
Detection takes 2 to 6 s, and the overshoot in that time causes the remaining gaps.

## Faulty relays were taken for congestion

In `byzantine-120`, all 120 validators entered economy mode within 2 s of `drop_relay`, at a quarter of the peak load.
Shards that 35% of the relays withheld looked like loss, the capacity fell below the load, and refused clients backed off.
Economy mode also kept a censored transaction at its batcher for five attempts. Shard loss now counts only as far as the
sessions' packet counters confirm it, and a retry moves on after the second attempt.

| The last three behaviors of `byzantine-120` on one host, p99 | `drop_relay` | `flood`, longest gap | `censor` |
| --- | --- | --- | --- |
| 772ae2f, two runs | 8.2, 9.0 s | 3.0, 3.4 s | 11.2, 5.6 s |
| With the packet counters | 4.2 s | 6.3 s | 5.6 s |

- The counters hid CPU starvation at first, because a starved receiver's packets are late and not lost. A packet that
  waited over 100 ms in the socket now counts as lost.
- Under `flood` the measured spread doubled, and with it every repair timer. Replayed shards and the few shards of refused
  broadcasts stretch the range of arrival times, so the spread is now bounded by the interquartile range.
- A loss test for each peer, weighted by stake, would also resist validators that skip counters. It was not built: at 1,000
  validators a peer sends three packets a second, too few to tell loss from reordering.

## One lossy link

A validator with 10% loss on its own link refused 2,024 submissions in 40 s while the network was healthy. A floor of 30%
of the load under its capacity did not help. Ignoring a capacity far below the certified rate did, but then the test with
limited links sent 1.7 times the link rate. The validator now ignores its estimate while no candidate's heartbeat
confirms it, and the same run has no refusal.

## Noise in the packet counters

The test of withholding relays failed in one of four runs: at a light load, the packets still in flight made one of 60
validators see 3.5% loss. The estimate now discounts the square root of the packet count, and the test passed 64 of 64.
