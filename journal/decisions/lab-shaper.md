# Where the lab shapes packets

## Problem

Up to 1,000 validator processes share one host, at about 0.02 core each. Every packet needs a delay, jitter,
loss and two bandwidth caps. The shaper's cost counts as the validator's, and a killed proposer's packets must
still arrive.

## Options

- **A central relay process, or netem.** Not built. A relay doubles the system calls for each packet, which
  cost 6 to 9 µs each to send; netem needs privileges that users and CI lack.
- **Delay at the sender.** Not built: SIGKILL would destroy the packets in flight, so killing a proposer would
  also undo its broadcast.
- **A header with the send time and the egress queue's delay.** This was the first design, and would have
  spared the sender a timer. It failed on paper: a full datagram has no room, and the socket drops anything
  above 1,472 bytes. The kernel's receive timestamp replaced the send time, and the source port names the sender.
- **Delay at the receiver, inside the validator's process.** Chosen. Only a packet that waits over 1 ms for the
  egress cap is held by its sender, and dies with it, as it would in a network card's queue.

## Measurements

Holding and delivering a 1,400-byte packet costs 0.23 µs (`BenchmarkReadTwelvePackets`: 2,714 ns for 12).

Wake-ups cost more than that. With sparse traffic the shaper woke once when a packet arrived and once when it
was due. It now leaves the socket unwatched whenever the next due packet is within the minimum link delay plus
a twentieth of the jitter. Only the fastest 5% of packets can be late because of it, and none early.

| cores for each validator; 16 validators, 200 transfers/s, 300 ms jitter | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| Minimum delay only | 0.0435 | 0.0453 | 0.0430 |
| Plus a twentieth of the jitter | 0.0422 | 0.0443 | 0.0405 |

Both versions ran at once on the same two saturated cores. The gain is about 4%, much less than the halving of
wake-ups that I guessed.
