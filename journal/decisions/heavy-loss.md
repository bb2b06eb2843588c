# A validator behind an overloaded link

**Problem.** In `halt-2000` on 250 hosts (448ca20b, one run), the 64 validators of the slowest hosts stopped applying blocks, and did not recover without load. A host's traffic
passed through a tunnel that is limited in packets a second. After it had stopped relaying, validator 31 sent 9,400 packets/s of 58 bytes and received 8,500. It received up to
1.8 MB/s of fetched chunks, and applied no block in 110 s.

All figures below are in virtual time. The fixes have not run on many hosts.

## Control traffic

The first guess was that loss causes the packets. It does so only in part: among 400 validators, loss of 60 to 90% gave 1.0 to 1.3 packets/s for each peer, against 4.7 in the run.
A **queue** gives the rest. A pong that takes over 2 s fails its probe, and one over 10 s makes no peer reachable. Every packet from an unreachable peer caused a ping each 400 ms, in both directions, so the
pings sustained each other. A queue of 12 s without loss gave 4.5 packets/s for each peer. The run recorded no round trips, so its queue is inferred from this match.

| Option | Verdict |
| --- | --- |
| One token bucket for all of a validator's pings | Not built: it does not bound the pings of 2,000 peers, or the pongs to them |
| Sweeps take tokens too | Not built: among 2,000, a second cut-off would be noticed up to 50 s late |
| **A token bucket for each peer, whose interval is 5 ms times the peer count** | Chosen. One rule bounds both directions at 200 pings/s, after a burst of 10 for each peer. Up to 80 peers, a token comes as often as a ping could |

Surveys, sweeps and the probe after a handshake ignore the buckets, so the verdict on a quorum is as fast as before: among 2,000, 2.4 to 2.5 s, and reversed in 0.5 to 0.6 s.
Sweeps of the unreachable peers got a limit. They no longer renew the other sweeps' limit while the round trip is slow, which alone lowered 846 packets/s to 663.

`TestOverloadedLinkCausesBoundedControlTraffic` with `-mesh-size`, 30% loss each way, control packets/s from and to the validator, from 20 to 50 s, one run each:

| Validators | Queue | Before | After |
| --- | --- | --- | --- |
| 300 | 3 s | 592; 529 | 313; 247 |
| 300 | 12 s | 934; 789 | 389; 287 |
| 900 | 3 s | 1,765; 1,592 | 663; 540 |
| 900 | 12 s | 2,862; 2,417 | 521; 275 |

The remaining growth is the bursts of the buckets and the sweeps, which last longer among more peers.

**A side effect.** With fewer pings, `GetSlowRoundTrip` lacked pongs from a third of stake for up to 85% of the time among 2,000, and fetches would have timed out early. Pongs now count for as long
as a bucket takes to fill, while those of the last 20 s agree. It was then always known, at round trips of 3 and 12 s with 30 and 60% loss.

## Catch-up

At 60% loss each way, the simulated validator received 80 MB in 120 s and applied no block, as in the run. A download ended after 4 unanswered requests, or 8 plus 2 for each segment, and lost its chunks.
Each lost request also lengthened its peer's timeout, up to 2 s. A block waits for its slowest batch.

A lane now measures the share of lost chunks, and every limit in requests is multiplied by the mean number of requests that a chunk takes, at most 9. Without loss nothing changes.

Blocks of 4 MB applied in 120 s, 500 peers, loss in both directions; ranges are of five seeds:

| Rules, cumulative | 30%, 1 Gbit/s | 45%, 1 Gbit/s | 60%, 1 Gbit/s | 60%, 16 Mbit/s |
| --- | --- | --- | --- | --- |
| Before | 86 to 99 | 12 to 22 | 0 | 0 |
| The limits of a download scale | 63 | 23 | 5 | 1 |
| A chunk resets the timeout's backoff | 240, caught up | 111 | 15 | 11 |
| The copies of the last requests scale | 235 to 239, caught up | 135 to 173 | 37 to 40 | 19 to 27 |
| **In place of the reset, the silences before a backoff scale** | 156 to 216 | 108 to 152 | 51 to 73 | 21 to 33 |

The reset also changed timeouts on links without loss, and failed `TestFirmFetchesHistoryOverItsLinkOnce` with a median wait of 53 ms against 50. That test exceeds its limit for 1 of 10 seeds with the earlier rules too.
The lane of pending batches keeps its limits, because its window does not yield to loss. With scaled limits there, `TestRoundsKeepTheirIntervalAndMemoryIsBoundedAtTenTimesPeakLoad` failed 5 of 15 runs,
against 2 of 20 without, and 1 of 23 before any change. In a later comparison it failed 3 of 18 runs both before and after.
Continuing a download at another peer was not built: an invalid object would no longer identify its sender.

**Limits.** With a round trip of 3 s and 30% loss, catch-up applies 0 to 4 blocks in 120 s, no more than before, and none at 10 s or with 60% loss. It depends on the queue draining.
Initiations to a peer without any session are still sent each second while messages wait. The sending rate does not fall under loss that small and large packets share.

## Review

- **A flapping partition** among 2,000 validators used up the sweeps and the token buckets: a repeat was noticed after up to 28 s, and its end after up to 8.8 s. A survey that every peer answers in time, within 5 s of a lost quorum, now renews both
  limits of sweeps. That takes 3.1 to 3.6 s and 1.0 to 1.7 s, and the control traffic behind an overloaded link is unchanged.
- **An inflated loss rate** did no harm. With 9 of 30 peers that send one chunk for each request, `lossRate` reached 0.23, and one simulated catch-up took 3.4 s, against 4.2 s without the scaled limits and 3.0 s without those peers.
- **A stall of the path** of 1.3 or 1.6 s outlasts a pause, and looked like a recurring queue once three pauses were allowed. Only a queue that drained and returned now lowers the rate below the initial one.
