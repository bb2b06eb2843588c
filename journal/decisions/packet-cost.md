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

## Wake-ups

**The receiver sends.** It now writes the pongs, passes and held data that its read has caused, and opens 32 packets under one lock. Three simultaneous runs of `BenchmarkSites` with `GOMAXPROCS` 2 took
3.75, 3.57 and 3.46 µs before, and 3.52, 3.47 and 3.29 after, with 18% fewer context switches. Sending after each 32 packets, instead of after the read, split the held runs and added 1.3 ms to a pass.

**Timer slack.** `perf record -e context-switches` on 16 validators showed 42% of all switches in Go's monitor thread, which no pprof profile shows. A system call wakes it, and it then sleeps 50 times for 20 µs.
Only a privileged process may set another thread's slack, so a C constructor sets it before the runtime starts. The socket's timerfd ignores the slack.

| Slack | 0.05 ms, Linux's default | 0.5 ms | 2 ms, chosen |
| --- | --- | --- | --- |
| 16 validators on six cores at 7,000/s, two runs: % of a core in the kernel; runnable without a core | 2.5, 2.7; 31, 36 | 2.1, 2.2; 27, 29 | |
| 192 validators on 24 hosts, one run: % in the kernel; p99 | | 12.5; 3.5 s | 10.8; 1.4 s |
| 12 nearly idle validators, two runs: p50 in ms | | 592, 591 | 587, 588 |
| 8 behind link queues of 5 ms, two runs: dropped packets/s | | 217, 146 | 140, 158 |

One worker fewer than `GOMAXPROCS`, to keep a thread free for the receiver, changed a packet's wait in the socket by less than the noise.

## From the socket to a decoded batch

16 validators in two sites at 20,000/s. Both versions ran at once on 32 shared cores, three times; µs for each transfer from ten profiles. This includes [shard-decoding.md](shard-decoding.md), a slack of 0.5 ms and the lab's shaper.

| | 1e819df6 | 545a3b4d | Limit |
| --- | --- | --- | --- |
| In all | 5.3, 5.1, 6.0 | 4.1, 3.4, 3.9 | 1.5: AES-GCM 0.55, the kernel's two copies 0.45, the header's signature 0.25, and 0.25 below |
| Of that, checking and decoding shards | 1.9, 1.8, 2.1 | 0.9, 0.8, 1.0 | 0.25 |

That is 30% less, and not the half that was the aim. The rest has no part above a fifth: sending calls, AES-GCM, receiving calls and the scheduler.

**One member for each batch** could decode it, and pass the payload in bursts. It was not built. `BenchmarkSites` with that traffic took 2.56, 2.66 and 3.23 µs against 2.90, 3.01 and 3.67, and by count the decoding
would save 0.4 µs more: 3% of a validator's time. But a dead member would lose whole batches of which its siblings know nothing, and a withholding one would show after 64 batches instead of 64 shards.

**Less parity** was not tried. 5% instead of 10% would save 4.5% of the shards, but parity is what hides the relays on slow hosts.
