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

## The cost

`BenchmarkLoopback` in `internal/transport`: four transports in one process each broadcast 1,440-byte shards in groups of 16.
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
