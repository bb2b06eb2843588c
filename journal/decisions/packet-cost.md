# The CPU time of packets at 20,000 transfers/s

**Problem.** Among 2,000 validators in sites of eight, each one receives and sends about 11,000 packets/s. Seven eighths of them pass between siblings.
The aim is 1.5 µs for each transfer.

**Method.** `go test ./internal/validator/transport -run '^$' -bench Sites -benchtime 1x -cpu 1,4` starts two sites of eight processes. Each has the transport with 2,000 peers behind the lab's shaper, relays five shards a second to
249 distributors, passes on what it gets, and broadcasts a vote every 2 s. It runs no data plane. Four cores of a busy host, whose load moved the figures by a fifth. The first table's rows are one to three runs at different times, so it overstates the total gain; the second table is the one to trust.

| Change, each with the bold ones above it | µs a transfer, `GOMAXPROCS` 1 | With 4 | A pass takes, ms |
| --- | --- | --- | --- |
| Before | 6.1 to 7.2 | 6.6, 6.7 | 2.3 |
| **A dense peer's data leaves every 10 ms** | 5.9 | | 6.4 |
| **Those packets are padded to one length** | 5.9 | | 6.6 |
| **Reads of 128 packets, with no copy in the socket, and none in the shaper unless a packet must wait** | 4.7 to 5.5 | | 6.2 |
| **The socket's next read releases the data, instead of a timer** | 4.3 | 5.2, 5.4 | 5.1 |
| Turns of 32 packets | 4.5 | | 5.3 |
| That, and a read every 10 ms instead of 4 | 4.3 | 4.7 | 6.7 |

| Before and after, alternately | µs a transfer |
| --- | --- |
| `GOMAXPROCS` 1 | 5.0 and 4.6; 6.1 and 5.4; 5.9 and 5.0; 6.5 and 5.7; 6.4 and 4.9; 6.5 and 5.0 |
| `GOMAXPROCS` 4 | 7.0 and 5.7; 6.6 and 5.5 |

That is 8 to 24% less, and still over three times the aim. Eight real validators in two sites, at 4,000 transfers/s of 1,335 bytes, already send in runs. There the hold saved no measurable CPU time,
and raised the median wait from 512, 519 and 527 ms to 524, 527 and 532. The p99 was 690, 687 and 843 ms without it, and 819, 788 and 725 with it.

- The last two rows of the first table also wrote 64 packets in a call, as did the two before them. The kept version writes 32, because the loss sample sends its pings only between calls, and `TestOverestimatedRateFallsBehindAShortQueue` then failed 1 of 40 runs.
- The slower read was not kept: it would add 3 ms to each hop of a round.
- The gain of the padding is inside the noise. It stays because the kernel segments only packets of one length, and shards differ by their proofs.
- A hold for any peer that had data in the last 10 ms would delay all but the first shard of every burst. So a peer must have had data in each of the last four intervals.

**The rate control's pings** are not in that benchmark, whose rate is fixed. Above 6.9 MB/s, which the traffic between siblings exceeds by itself, the link was sampled without a break, and each ping and pong is a packet for another site.
A link that is used below 60% of its measured rate, and showed no queue, is now sampled once a second. In `TestLinkFarBelowItsRateGetsFewPings`, the pings fell from 140 to 53 a second under 10 ms of jitter, and from 720 to 150 under 40 ms.
The cost is up to a second more until such a validator notices a new queue.

**What is left.** In a profile of the fifth row with `GOMAXPROCS` 4, the sending calls are 23%, AES-GCM 21%, Go's scheduler and context switches 14%, the receiving calls 8%, and the shaper's own code about 8%.
AES-GCM alone is about 1 µs, because the standard library's does not use VAES and each sibling has its own key. One key for a site would let any member forge another's packets.
Each packet for another site is its own message for the kernel, so only fewer of those can gain much more.

In the profile of six of 2,000 real validators before these changes, the transport and the shaper were 15% of the CPU time, and the sending calls 6%. Timers that visit every peer did not show in it.
