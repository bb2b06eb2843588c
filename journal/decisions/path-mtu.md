# Paths that drop full datagrams

**Problem.** Every probe was small, and every shard and chunk filled a 1,472-byte datagram. On a path MTU of 1,420 with no
fragments or ICMP, validators reported each other reachable and carried almost nothing (faults E1 and E2). A validator
that sent from another address than its registered one never joined, because replies followed the source (E3).

| Option | Cost | Verdict |
| --- | --- | --- |
| 1,232-byte datagrams everywhere | 20% more packets on every path, by arithmetic | Rejected: packets are the main CPU cost at 1,000 validators |
| Start small, and probe upward for each peer, as RFC 8899 does | A padded probe for each of a million pairs at start-up; it still needs a way to see a later drop | Not built |
| Probe each peer periodically | At one probe a second, 1,000 s to visit 1,000 peers | Not built |
| **Start full, and let traffic confirm it** | One spare header bit; no packet at start-up; at most 16 checks a second, of 4 packets each | Chosen |

- A path of 1,492 or 1,420 bytes passes some packets above 1,232, so only a datagram of exactly 1,472 bytes confirms. Larger
  packets are padded to that size from 1 s after the last confirmation.
- Missing confirmations alone cannot reduce a path: after a partition, every pair would halve its efficiency at the worst time.
  A reduction needs four answered small pings, each behind an unanswered padded one.
- The first version told a peer about a limit by the size of its packets. A validator that sent only small packets then never
  learned why it received nothing, and its status named no cause. The check's small ping now has its own kind.
- Only two sizes exist. A shard on a reduced path takes two packets at any MTU below 1,500, so a search for the exact size
  would gain little.
- Fragment IDs grew from 16 to 32 bits. On a reduced path every shard is fragmented, and 16 bits wrap within the reassembly
  timeout at 22,000 shards a second.
- The socket does not set "don't fragment". Where the host knows the MTU and fragments arrive, the full size keeps working.

**Results.** Four validator processes in four network namespaces on a bridge, with 1 s rounds. The bridge ports' MTU was
lowered while they ran, so packets vanished with no ICMP. Each figure is one payment file of 500 rows, in one run.

| | Before the drop | Started at the drop | Afterwards |
| --- | --- | --- | --- |
| d6fd23a, IPv4, MTU 1,420 | 0.7 s | 0 rows in 30 s | 44 rows in 30 s |
| IPv4, MTU 1,420 | 0.8 s | 3.7 s | 0.8 s |
| IPv6, MTU 1,280 | 0.8 s | 4.4 s | 1.1 s |

In virtual time, a validator with 400 peers reduces all its paths within 7 s. Start-up was not measured at 1,000 validators;
it sends the same packets as before, and a ping is 8 bytes longer.

**Addresses.** A session starts at the registered address, and handshake replies go to both that and the source. A session moves
to another source only when a ping to it is answered. A host name's addresses are tried in order, IPv4 first, because IPv6 on
Ethernet has room for only 1,452 bytes.

## Don't Fragment

Behind Linux routers with an MTU of 1,420 and no ICMP, no full-size message arrived and the path counted as full. By default Linux sets Don't Fragment on
a single datagram and omits it on a segmented send, so the routers fragmented the padded probe and dropped the messages. `IP_PMTUDISC_PROBE` sets it on all.
`TestFullMessagesPassRoutersWithASmallMTUAndNoICMP` builds those routers in network namespaces: 0 messages in 20 s before, and 10 in 1.7 s after.

## A heal onto a smaller MTU

`TestHealOntoASmallMTUCostsAFewRoundTrips` has 24 peers and 300 ms of jitter. After a partition of 15 s, a full message reaches all of them in 0.3 to 0.4 s if the path is unchanged.

| Change, each with the bold ones above it | With datagrams of at most 1,300 bytes, 6 to 16 runs |
| --- | --- |
| Before | 5.6 to 6.7 s |
| **All attempts at once after an outage or a reduction; a reduction allows more checks at once, not a second later** | 4.1 to 4.8 s |
| Also checking unreachable peers during the outage | 3.5 to 4.4 s |
| That, and ignoring the full-size flag after an outage | 1.2 to 1.5 s, but 18% more packets than messages in another test, whose limit is 10% |
| **Only ignoring that flag, until the path is confirmed again** | 2.2 to 2.9 s, and 8.6% |

The flag was the surprise: a peer's first packet after the heal confirmed a datagram from before the partition, which postponed the check by 2 to 3 s.
About half of what is left is the time until the peers count as reachable.

Probes bypass the pacer, and 16 parallel checks are 160 kB. Behind a queue of 5 ms at 100 Mbit/s, that burst lost its padded probes and kept its small pings, and each false reduction allowed more checks.
With 400 peers, 68 sound paths were reduced after a heal, and 10 MB of probes left in 5 s. Each maintenance now sends one pacing quantum of checks: no reduction, and 0.7 MB.
