# Votes and data in one simulator

**Problem.** On 2,000 validators, the first block after a partition took 14.8 s, because links dropped the votes with the backlog. No simulator could show that.
The data plane's had a model of consensus that used no link, and no pacer. The consensus simulator had no data plane.

## Method

The data plane's simulator keeps its clients, attacks and checks ([data-plane-simulation.md](data-plane-simulation.md)). Its consensus and its network are replaced.

| Part | What runs | What it omits |
| --- | --- | --- |
| Consensus | `consensus.Core`, on the consensus simulator's model of cryptography with its CPU costs. It runs alone for 12 s first | Epochs, Byzantine votes, the limit of responses, a queue for each sender |
| Sending | `transport.Scheduler`: priorities, turns, coalescing, fragments, expiry, the pacer and the rate control with its pings | Handshakes, path MTUs |
| Reachability | A model: a silent peer is unreachable after 2.4 s, and returns with its fault's end | The probes' packets, and their false verdicts under loss |
| Links | Each packet passes a validator's and a host's or firm's tail-drop queue, each way, in time order to 0.5 ms | Hosts that differ in speed |

| Option | Verdict |
| --- | --- |
| Whole `Transport`s on a virtual clock | Not built. Every packet would be encrypted, copied and decoded, and 2,000 validators have 4 million sessions |
| A copy of the send queues, as in the consensus simulator's `uplink.go` | Not built. The priorities and the rate control are what is under test |
| **A `Scheduler` without socket, clock or lock, whose messages may carry a pointer** | Chosen |

A packet takes at least one step of 10 or 20 ms, so hosts, uplinks and downlinks each run in parallel, and the result does not depend on the thread count.

## Calibration

All rows use the consensus and data plane of 78705e4. 40% of stake is cut off for 15 s, under 300 ms of jitter and 1% loss.

| Network | Source | First block | Drain | Longest later gap | Bytes received for each payload byte |
| --- | --- | --- | --- | --- | --- |
| 16 validators, four to a link of 80 Mbit/s, 750 transfers/s of 1,335 bytes | Real, one run on four busy cores | 2.0 s | 49 s | 6.2 s | 1.66 |
| | Simulated with ample CPU time, four seeds | 1.4 to 5.3 s | 44 to 63 s | 5.1 to 10.1 s | 1.69 to 1.89 |
| | Cost factor 2.5 on four cores, four seeds | 1.3 to 5.3 s | 33 to 54 s | 3.2 to 6.3 s | 1.61 to 1.84 |
| `shared-uplinks-96` | Real, three runs on 32 cores | | 50 to 65 s | 5.7 to 6.0 s | |
| | Cost factor 1 on 32 cores, two seeds | 2.0 and 2.4 s | 21 and 24 s | 2.1 and 3.3 s | 1.7 |
| | Cost factor 2 on 30 cores, two seeds | 1.3 and 1.5 s | 28 and 29 s | 2.2 and 2.7 s | 1.4 |
| | **Cost factor 2.5** on 30 cores, two seeds | 1.5 s | 51 and 52 s | 2.9 and 4.7 s | 1.5 |
| Eight validators to a host of 55 MB/s, 4,000 transfers/s | Real, 2,000 validators | 14.8 s | Over 55 s | 6.4 s | 2.2 |
| | 400 validators, a queue of 60 ms, one seed | 1.5 s | Over 25 s | 5.4 s | 2.0 |
| | 2,000 validators, one seed, stopped 7 s after the heal | Under 2 s | | About 5 s | |

**A miss:** the simulator does not reproduce the first block of 14.8 s. With 2,000 validators it drops about 600,000 consensus packets in those 7 s, and both rounds need a second period, but its first certificate
precedes the flood. The real hosts were 87% busy and some had over 30% steal time, and their transports had declared peers unreachable; none of that is modelled, and none was tested as the cause.

**A wrong guess** was that the links alone explain `shared-uplinks-96`. They give under half of its drain. The factor of 2.5 matches the CPU time of the real run of 16 validators, but the real
runs of 96 did not record theirs, so that row is a fit and no prediction. The depth of the real hosts' queues is unknown.

`TestVotesHaveTheSharedLinksAfterAHeal` keeps the mechanism, on the 16 validators with queues of 20 and 200 ms. With the pause of a late round, none of 12 runs dropped a vote in the second after the heal.
Without it all 12 did, and in four no block came within 3 s. The pause alone does not shorten that network's drain: 31 to 48 s with it, and 29 to 42 s without.

## What the real parts changed

| Finding | Consequence |
| --- | --- |
| Consensus takes 25 ms of CPU time in a round among 120 validators; the model charged 15. A real run gives 37 ms on a slow host | `TestWorkShrinksWhileTheCPUIsShort` has a cost factor of 1.45 instead of 2, for the same total demand. At 2, blocks were 28 s apart; at 1.5, 6.1 s |
| The transport stops sending data to a validator that it does not hear. That one takes its lag for a halt, and accepts clients again | The model of reachability includes the node's refusal while it is cut off, which covers this |
| Private delivery adds over 4 s in seeds 50618 and 51814, which the model of consensus passed | They became seeds of [faulty-stake-delays-a-firm](../bugs/faulty-stake-delays-a-firm.md) |
| The pause of a late round now stops the senders in a halt, so no test needed the window | `TestFlightIsBoundedBeforeABlockIsOverdue` does |

With the rate that each validator derives from its reception, the 16 validators drain in 24 to 26 s, with gaps of 2.3 s (four seeds). **With a queue of 5 ms they do not carry the load even before the fault:**
the usual p99 is 23 to 27 s. That queue holds 50 KB, and the pacer allows each validator a burst of 256 KiB at any rate. That is the likely cause; it was not tested.

One artifact: two copies of a forward, 4 ms apart, fell into one time slice and so into one packet. The sender now runs before each timer.

## Speed

A packet costs about 3 µs on a busy host, half of it in `dataplane.Core`, and mostly in cache misses. A halt takes 6 CPU-seconds with 16 validators, 100 with 96, and 400 with 400.
With 2,000, a busy second takes one to two CPU-minutes, and a run 30 GB. The first such run ended at its timeout with no output, hence `-progress`.
Transparent huge pages for the heap gained under 10%, and were not kept.
