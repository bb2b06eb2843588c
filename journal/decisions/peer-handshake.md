# Connecting every pair of validators

**Problem.** A secret proposer broadcasts without warning, so all pairs need sessions ahead of time: 500,000
handshakes when 1,000 processes start on one host. A restarted validator may have any wall clock, and transport
keys are public, so WireGuard's timestamp and its MAC under the responder's public key do not carry over.

## Cost of one handshake

| Item | Cost |
| --- | --- |
| Noise IK with `noise.DH25519`, both sides (the project's earlier unit measurement) | 1,200 µs |
| With curve25519-voi and the cached static secret, all four packets (`BenchmarkHandshake`) | 645–690 µs, 75% of it in X25519 |
| Rejecting a forged initiation by a MAC under the static secret | 1.2 µs |
| One full message, queued, sealed and opened, without the socket | 2.5 µs |
| Heap for each connected peer (`BenchmarkPeerMemory`) | 2.7 kB |

The aim for memory was 2 KiB. Two expanded AES-GCM keys take most of it. One key for both directions would meet
the aim but depart from Noise, to save about 1.5 MB at 2,000 peers; it was not built.

## The start-up storm

One process for each validator, GOMAXPROCS=1, 32 vCPUs, loopback, each broadcasting as it starts. One run each,
on a host that other builds also used. Starting 1,000 processes took 11 to 12 s of each figure.

| Version | Processes | All connected | CPU per process | Handshakes per pair | Packets sent per peer |
| --- | --- | --- | --- | --- | --- |
| First | 120 | 0.38 s | 0.05 s | 1.00 | 2.2 |
| First | 1,000 | 64 s, or the 60 s limit of the test | 1.17 s | 1.98 | 18.3 |
| Second, responder waits 5 s for confirmation | 1,000 | 23.8 s | 0.53 s | 1.003 | 5.8 |
| **Second, responder waits 2 s** | 1,000 | 24.2 s | 0.59 s | 1.15 | 6.1 |

The wrong guess in the first version was that pacing initiations suffices. A process that starts late finds up
to 1,000 initiations in its socket and has 3% of a core, so replies wait for seconds, and every timeout led to
another key agreement. The second version made these changes together; their separate gains were not measured.

- Timeouts grow by twice the time that packets wait in the socket, known from kernel timestamps. Above 100 ms of
  such delay a validator starts one handshake at a time.
- A session that fails a probe is pinged for 20 s before it is replaced.
- The lower key wins simultaneous initiations always, not only the first time.
- A retransmission that arrived before the response left is not answered again.

The 5 s wait failed `TestEveryPairCommunicatesAfterHandshakesUnderHeavyLoss` in 32 of 60 runs: when validators
restart during handshakes, two can each wait for the other's confirmation. With 2 s it failed in 0 of 60. Recovery
matters more than 10% of start-up CPU, so 2 s stays.

A broadcast of one full datagram to 999 peers left in 23 ms just after the storm, with every receiver woken on
loopback. The pacer alone would allow about 13 ms.

## A bug that the rekey test found

After two simultaneous handshakes both complete, each side may send on a different session. A later rekey kept
the session that this side sent on and dropped the one that the peer sent on, which lost 24 of 1,500 messages.
The session that was heard last is now the one kept.
