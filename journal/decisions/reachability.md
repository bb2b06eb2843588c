# Learning that no quorum hears a validator

**Problem.** Any packet from a peer counted as proof of reachability, and silent peers were probed at a rate that did not grow with their number. A validator
that was cut off started its probes after 40 s among 2,000. One that heard its peers and was not heard waited for their probes, up to 10 minutes.

| Option | Verdict |
| --- | --- |
| Ping every peer in each round | Not built: 2,000 more packets a round for each validator, several times the consensus traffic |
| Each failed probe starts many more | Not built: with 2% of validators dead, every validator would probe all peers at once |
| Twelve stake-weighted pings a second, as the verdict | Not built: with 30% of stake dead it would call one validator in 600 cut off each second, and costs about 5% more CPU time on one host, by estimate |
| **One stake-weighted ping twice a second, twelve after a contradiction, and all if most of those agree** | Chosen. Samples only start probes, so a wrong one costs packets and never a wrong verdict |

Only a pong now ends a probe. Sweeps are limited while a quorum stays reachable, because overloaded peers answer late and must not cause more load.

`TestVerdictOnAQuorumDoesNotSlowWithPeerCount`, in virtual time: the verdict takes 2.1 to 3.1 s, with 6 peers and with 2,000, cut off or unheard, and is
reversed 0.3 to 0.4 s after the heal. The promise check's `delivery` bound is 8 s again for a one-way partition, from 18 s.
