# Sending to 1,000 and 2,000 peers

## Problem

`reference-2000` had a p99 of 6.25 s against 4.2 s, and `reference-1000-failure` 2.76 s against 2.6 s away from its
faults (scale-runs.md). Both ran 8 or 9 validators on each machine, behind one slow tunnel.

## The model

`BenchmarkHosts` in `internal/testtools/simulation` runs the production consensus code and the production pacer, with a scenario's
own stake and delays. It models the transport's queues, the relays' shards, the time for cryptography, and one first-in,
first-out queue in each direction of a machine. It has no handshakes, queue overflow, repair, congestion control or CPU
contention between validators. "Wait" is from submission to application, in ms.

The one fitted value is a machine's time for a datagram: 30 µs on average, and 20 to 40. With 25 µs the wait of
`reference-1000` was 130 ms too short.

| Before any change | Model: p50, p99 | Real run: p50, p99 |
| --- | --- | --- |
| `reference-1000`, 125 machines | 2,890, 3,944 | 2,810, 3,926 |
| `reference-1000-failure`, 125 machines | 1,677, 2,686 | p99 2,760 |
| The same, one fast machine for each validator | 1,505, 2,494 | |
| `reference-2000`, 225 machines | 3,375, 4,494 | 3,540, 6,250; 4,000 to 5,900 after the first ten seconds |
| The same, 250 machines | 3,237, 4,347 | |

So the shared machine is the cause. A relay wrote a shard for every peer at once, 60 ms of the tunnel's time at 2,000
peers. That queue is outside the transport, so votes of all the machine's validators waited in it, on each of nine hops.
The model is optimistic: by 75 ms at the p99 of the plain WAN, and by 165 ms at the p50 of 2,000 validators.

## Options

Each figure is one run of 16 to 40 rounds, so one slow round moves a p99 by 200 ms; compare the p50. Each row adds to
the last bold one, unless it says otherwise.

| `reference-2000`, 225 machines | p50 | Gain |
| --- | --- | --- |
| Before † | 3,429 | |
| A burst of 8 MiB and 100 MB/s † | 3,433 | none |
| **Broadcast by descending stake** † | 3,294 | 135 |
| **Four consensus packets in a peer's turn** † | 3,276 | 18 |
| **256 KiB of the burst for bulk data** † | 3,178 | 98 |
| The same, in the final model, where it was 3,375 before | 3,156 | |
| Copies only to and from the largest validators | 3,111 | 45 in the wait and none in the round; 29% fewer messages |
| A proposal of one datagram (20 batch hashes) | 3,049 | 107 |
| **A new consensus broadcast restarts from the largest stake** | 3,177 | none |
| **Priority timeout of `1.5 p60 − 0.5 p10`** | 3,126 | 51 |
| A third copy to and from the largest validators | 3,187 | none |

† An earlier model, which overstated the wait in a machine's receive queue.

| `reference-1000-failure`, 125 machines, without its faults | p50 | p99 |
| --- | --- | --- |
| Before | 1,677 | 2,686 |
| **Stake order, with the turns** | 1,632 | 2,640 |
| **256 KiB of the burst for bulk data** | 1,604 | 2,605 |
| **Priority timeout of `1.5 p60 − 0.5 p10`** | 1,585 | 2,581 |
| Priority timeout of `p60` | 1,554 | 2,555, with step 1 in 2.6% of rounds |

- The pacer was the first guess, and wrong: a larger burst only moves the queue into the tunnel. A smaller one helps.
- Two thirds of the stake is on a quarter of the validators, so stake order shortens a broadcast fourfold for a quorum.
- The restart from the largest stake stays for a race that the model lacks: the real sender can serve the first peers
  between a proposer's priority and its body, and they would then get the body last.
- A shard now takes 120 ms to leave at 2,000 peers, and forwards and assignments would wait behind it. They get every
  other packet instead. The model assumes that they do not wait; the gain was estimated at 20 ms and not measured.
- A proposal of one datagram needs short batch IDs, which a receiver cannot resolve for batches that are still in
  flight. It was not built, and is the largest gain left.
- The shorter priority timeout gains 9 to 28 ms in `BenchmarkProfiles` with 64 honest validators, and 15 to 169 ms with
  late priorities. With 30% of stake silent it costs 34 ms under jitter and 82 ms on slow links. The other timers keep
  the longer estimate.

## Result

| Model, all changes | Before: p50, p99 | After: p50, p99 |
| --- | --- | --- |
| `reference-1000`, 125 machines | 2,890, 3,944 | 2,746, 3,796 |
| `reference-1000-failure`, 125 machines | 1,677, 2,686 | 1,581, 2,581 |
| The same, 167 machines | | 1,540, 2,529 |
| `reference-2000`, 225 machines | 3,375, 4,494 | 3,091, 4,199 |
| The same, 250 machines, two seeds | 3,237, 4,347 | 2,958, 4,114; 3,007, 4,115 |

Real runs of 50 s on one host at fbda90a had a p99 of 2,483 ms for `wan-64`, 3,631 for `jitter-64` and 4,544 for
`slow-links-64`, against 2,490, 3,640 and 4,620 in earlier full runs.

With the new timer, simulator seed 16113 sent the copy of a prepare after its round was applied and its batches were
released. Applying a round now cancels those copies. Seeds 1 to 20,000 then passed, and all 35 mutations were detected.

The 6.5 million queue drops were not reproduced. They are 1.6 for each ordered pair of validators, which fits status
requests that expired before their peer had a session; that is a guess.

## One firm's p99 of 111 s

Clients retry at the other validators of their machine, so a whole machine failed that firm. One of its two gateways
shared a machine with five of the killed validators, which then caught up together.

| Experiment | Result |
| --- | --- |
| One of 16 validators on 36 Mbit/s, killed for 40 s | It caught up 56 s after its restart, because new batches take about 22 Mbit/s |
| One of 16 validators with 10% loss for 40 s, at ca7b142 | It took its own loss for the network's congestion, and refused 2,039 submissions while its firm offered about 2,950. Blocks were on time |

The second would explain the figure if the machine's tunnel lost packets, since a refused client waits up to 10 s each
time. The run's logs were not kept, so this is not established.

A catch-up that also slows at 30 ms of queueing or 4% loss was built and dropped. In virtual time it cut other traffic's
queueing on an 80 Mbit/s link from 117 to 73 ms, for 10% of its rate. With five validators catching up behind one link, a
sixth lost 0.3% of its packets without it and 0.2% with it.

## Small networks

The 256 KiB burst raised the other firms' p99 in `TestBurstOfOneFirmDoesNotDelayOthers` from 214-246 ms to 386-404 ms, at
its limit of 400, in 18 runs each. With four validators, one batches much of a sudden load. Up to 32 peers, bulk data now
gets 2 MiB of the burst.

That special case is gone: the burst now grows with a sending rate that follows the link (pacing.md).
