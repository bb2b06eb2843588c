# The sending rate and the cost of a packet

**Problem.** A fixed pacer of 184 Mbit/s and a limit of 20,000 frames a second from each peer capped a validator at 22 MB/s,
whatever its link. Networks of at most 32 peers had a larger burst as a special case. The pacer could not simply go: it keeps a
backlog inside the validator, where votes overtake it (fan-out.md).

## The rate

| Option | Verdict |
| --- | --- |
| No pacer, since senders have windows | Not built. A window with a delay target of hundreds of milliseconds fills a 200 ms queue, and votes wait in it |
| A rate that follows the demand alone | Not built, for the same reason |
| Feedback from round-trip times | Not built. They include the peer's wait for its CPU, so busy hosts would stay at the floor |
| **Feedback from one-way delays to five peers** | Chosen. A pong carries the kernel's arrival time of the ping. No ping is sent while the floor is enough |

`TestSendingRateFollowsTheLinkAndKeepsVotesAhead`, in virtual time; the rate is that of seconds 3 to 5. No link dropped a packet.

| Outbound link, with a 200 ms queue | Offered, MB/s | Carried | A vote's longest wait in the link |
| --- | --- | --- | --- |
| Unlimited | 100 | 99 | 4 ms |
| 400 Mbit/s | 70 | 42 to 44 | 145 ms |
| 200 Mbit/s | 50 | 24 | 114 ms, and 21 ms at the median |
| 200 Mbit/s, 300 ms of jitter | 50 | 21 to 22 | 6 ms above the jitter |

- The first version raised the rate under jitter while each peer's lowest delay was still falling, and votes waited 172 ms. A
  sample far below the lowest now counts as a queue. Heavy jitter therefore keeps the floor.
- Under lasting overload a vote can wait 145 ms while the rate probes upward. With the fixed rate it waited 11 ms, on a
  link that was half idle.
- A policer with no queue gives no signal. The rate then follows the demand, and the senders' windows see the loss.
- `slow-links-64.json` has no valid latency figure yet, because other work overloaded the machine. One full run at 91% CPU had a p99 of
  55 s and 20,687 queue drops. In one pair of 40 s runs, d6fd23a had 79 s, 12,030 drops and unresolved transfers, and this change
  19 s and no drop.

## From a floor to pulses

**Problem.** The rate above could not fall below 184 Mbit/s, and jitter kept it there. One ping to each of five peers cannot show a
queue under 300 ms of jitter, and any rule that raises a sustained rate overflows a 200 ms queue before an answer, 700 ms later, can lower it.

| Option | Verdict |
| --- | --- |
| Start high, and fall on delay | Not built: the first backlog on a slow link overflows it |
| Receivers report bytes received | Not built: validators of ec07d0b do not, and under reordering the bytes in flight vary by more than the signal |
| The lowest delay of a train of pings | Not built: if jitter keeps order, it rises with a pair's traffic by up to the whole jitter, so every pulse would look queued |
| **A pulse that is bounded in bytes, between two trains, measured by each train's highest delay** | Chosen. Its safety does not depend on when the answers come, and old validators answer it |

What each step changed, in `TestSendingRate*`, over 8 to 40 runs of each case:

| Step | Before | After |
| --- | --- | --- |
| 32 pings for each peer instead of 16, a longer wait for the last, and a margin of error | 200 Mbit/s with jitter: 18,086 drops in the first run | No drop; 19.9 to 23.7 MB/s |
| Pulses of up to 120 ms, and no second margin on top of that one | 19.9 to 23.7 MB/s | 21.8 to 23.3 |
| Pulse length from the jitter, not from the noise | 250 Mbit/s, in order: 22.6 to 30.4 MB/s, median 26 | 26.1 to 30.4, median 28 |
| Long trains after any queue | The rate stayed halved in 3 of 8 runs after in-order jitter began | 0 of 16 |
| Halve if the queue may be full, and do not wait 2 s for dropped pings | 6 s after a link fell from 40 to 6 MB/s, the rate was 7 to 15 | 5 to 6 |
| One pulse of filler after the start | 11.5 MB/s until the first backlog | 25 to 31 MB/s on a link of 31 |

- The limits of `TestSendingRateFollowsTheLinkAndKeepsVotesAhead` are 150 ms and 42 MB/s again: the 400 Mbit/s case has at most 67 ms and at least 47 MB/s.
- The new cases with heavy jitter are random. Their first bounds lay inside their spread: in-order jitter made a vote wait 177 and 181 ms in 2 of 64 runs, with
  no drop, and 1 Gbit/s reached only 83 and 92 MB/s after 4 s in 2 of 64. A wider margin changed neither, and was dropped. The bounds are now 200 ms, and 85 MB/s after 5 s.
- **A miss:** behind a queue of 10 ms with 10 ms of jitter, the rate ends at 0.7 to 2 times the link's, and once at 2.7. Shorter pulses measured nothing. Slower
  pulses, and a fall when a padded ping is lost, keep it from staying low, which the earlier rule also achieved. A loss report from receivers would bound it.
- **A miss:** under jitter, the first backlog on a link above about 400 Mbit/s needs 3 to 6 s to find its rate. More filler would cost 1,000 processes on one host too much.
- Behind the overloaded shared links of `site-restart-48.json`, rates fell to 4 MB/s in validators that did not cause the queue. A rate now falls below the initial one only
  if over 60% of it was used. Before that rule, a shortened run had a p99 of 16 s, and 10 s with a fixed 23 MB/s, on a host that was 95% busy. After it, at 75%, the p99
  was 2.9 s with no drop. The rule's own gain is not separated from the host's load.
- At 10 Gbit/s under jitter, a replay window of 1,984 packets would reject most late packets, so it now grows with the packet rate.

**An overshoot from too few pings.** On a link of 40 MB/s with 10 ms of jitter, the rate reached 42 MB/s in about 1 of 100 runs. The spread
of a short train understates the jitter, which shortens the next train: it fell to 2 or 3 pings and 5 to 7 ms, so the margin of error was too small,
and the rate keeps the highest result. Seeding the test would only have hidden that. A pulse's trains now have one ping for each 0.5 ms of jitter
instead of 2 ms. In 90 runs each, the highest result of a pulse fell from 42.7 to 40.6 MB/s, and mean rates of 39, 40 and 41 MB/s went from 57, 30
and 3 runs to 83, 7 and 0. The other cases stayed within their spread in 8 runs each. It was not timed on a real network.

## The cost

`BenchmarkLoopback` in `internal/validator/transport`: four transports in one process each broadcast 1,440-byte shards in groups of 16.
CPU time counts both sides of a delivered shard. Three runs each, on a 32-core machine that other work kept at a load of 40,
so the saturated rates vary widely. Each row adds to the last bold one.

| Change | Offered 100 MB/s each: carried | µs a shard | Offered 400: carried |
| --- | --- | --- | --- |
| Before | 22 | 16.6 to 19.6, with the dropped ones | 22 |
| **A rate that follows the link** | 100 | 12.0 to 14.7 | 134 to 169 |
| **Turns of 16 packets, and segmentation offload** | 100 | 9.8 to 10.1 | 119 to 167 |
| **Receive offload** | 100 | 7.0 to 7.1 | 87 to 195 |
| **Recycled message buffers** | 100 | 4.5 to 5.3 | 248 to 384 |
| Yielding after 256 received packets, not 32 | 100 | 4.5 to 4.9 | 255 to 372 |
| That, and encryption outside the lock | 100 | 4.4 to 5.3 | 346 to 396 |

The last two gained nothing that the noise shows, and were dropped. The benchmark's heap is small, so it collects garbage more often
than a validator, and overstates the gain of recycling. AES-GCM is 1.3 µs of what remains, and system calls 1.7.

A second receive goroutine was not built. In a profile at 100 MB/s the one goroutine used 0.15 core.

## A sudden queue

`TestRoundsKeepTheirIntervalAndMemoryIsBoundedAtTenTimesPeakLoad` failed one run in six. Its four validators share each other's inbound links of 12.5 MB/s, and each had measured 74 MB/s alone.
A trace showed four faults. The longest gaps are of four runs each, and of twelve in the last row:

| Rules, cumulative | Gap, in s |
| --- | --- |
| Before | 2.8 to 3.1 |
| The samples' interval grows only with the time for which the load and the queue have been calm | 2.7 to 2.9 |
| The rate falls to at least half of what was sent. Half of an unused rate had no effect | 2.3 to 2.85 |
| A delay belongs to the path after three pauses, because the other senders fill the queue during one | 2.05 to 2.85, and 3.0 in a repeat |
| Instead, only a delay that a pause leaves unchanged does; dropped | 2.1 to 3.1 |
| **Three pauses, and no pulse for 2 s after a queue that two samples found** | 2.05 to 2.7 |

With those rules 40 of 40 runs passed, at 2.05 to 2.85 s. In the transport alone, the median loss at the links fell from over 4,000 of 63,000 shards to 0.
13 of those runs still had one block a second late. In one traced run the proposal was valid at once, and the prepare quorum followed only a repeat of the committee votes, 1 s later. Probably a short queue splits those votes.

The simulator's drains are unchanged. `small-uplinks`, 12 seeds: 22 to 34 s before, and 22 to 30 s after; with a queue of 5 ms, 4 seeds: 32 s, and 30 to 32 s.

## Waits for a core

In `national-2000`, a gateway's rate fell from 14.6 to 2.7 MB/s on an idle link. That is 14.6 divided five times by `slowPulseFactor`, so the cause was probably false overflows, and not the false queue that [repairs-in-a-backlog.md](repairs-in-a-backlog.md) assumed.
Arrival times already came from the kernel.

| What a wait looked like | Rule |
| --- | --- |
| A queue, between a train's timestamp and its write | The sender wakes again after the write, and that time is subtracted |
| An overflow, when pongs came over 260 ms late | A pong is lost only once the peer has answered a later ping. The loss sample has the same rule |
| A slow link, during a pulse | A pulse that took the sender longer than the link undoes no rise, and the next follows within 0.5 s |

`TestCPUWaitsDoNotLowerTheSendingRate` offers 15 MB/s to a link of 125, while every process waits half of the time, for up to 50, 200 or 600 ms. The rate fell to between 8 and 14 MB/s in 8 of 15 runs before, and in none of 36 after. The rules were not measured separately.

**Siblings.** Their bytes are no longer counted, delayed or sampled, and the data plane's bound is the rate times the site's size. The cost is that nothing paces a LAN that is slower than the load.

**Few peers.** With up to four peers, two simultaneous filler pulses need 152 control frames, and the burst was 100. In real runs, 6 of 24 validators took that loss for a short queue and stayed at 11.5 MB/s. With a burst of 200, none of 24 did.

**Real processes did not reproduce the fall.** Two sites of four validators at 20,000/s on four shared cores, three alternating runs: the rates stayed at 86 to 92 MB/s before, and at 60 to 92 after.
The host was 99% busy, and the p99 was 12 to 14 s before and 11 to 20 s after. The rules have not run on many hosts.
