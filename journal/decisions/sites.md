# Sites

## Problem

A firm runs about 33 validators, and each received and sent every transfer over the firm's uplink: 3.7 Gbit/s at 20,000 transfers/s.
`sites-96` has twelve sites of eight behind 80 Mbit/s each. Without sites it collapsed: 7.6 to 8.1 bytes entered a site for each payload byte, and about 50,000 transfers had no outcome.

## Who tells relays which members work

| Option | Verdict |
| --- | --- |
| A bitmap of working siblings on each relayed shard | The first design, and it fits the 9 spare bytes. But with sites, one validator of 2,000 sends another a shard about every 7 s, and a bitmap that a sibling passes on is not authentic |
| One member speaks for the site | A faulty one names all others, gets every shard and withholds them. The others then see an idle network |
| The transport's reachability | It takes over 2 s, and among 2,000 validators finds only mass failures |
| Suspect lists, sent only if two siblings have not yet named the suspect | It saves most lists. But a site that a firewall divides unevenly leaves members silent whose distributors stay in use |
| **Each member broadcasts its own suspects** | Chosen. A healthy site sends nothing. With a quarter of 2,000 validators dead, each gets 1,500 small packets once, and 150 a second |

A member's list decides only its own shards: a suspect distributor causes a direct copy. Omitting that distributor merely saves the copy, and a majority always stays.
So an honest distributor remains, whose shards show the others that a faulty one passes none.

## Finding a faulty sibling

- Heartbeats are counted, not timed, so a validator's own pause makes nobody silent.
- A heartbeat's round trip was rejected as the measure of distance: it waits in the data queue, so an overload would turn every sibling into a suspect. The least round trip of the transport's pings has no such queue.
- Lateness was first measured against the broadcast's spread. A test with a sibling 400 ms late failed, because the spread starts as wide, and a slow sibling widens it. The measure is now 100 ms after the first quarter of the shards.
- A distributor first had to pass half of the mean. Then one foreign firm could send its own shards, even cheap parity, through one member, and make all others suspects: about six copies on every uplink.
  Now only needed shards count, and the measure is what a majority of the site reached. Passing under a sixteenth of the mean still fails.
- A distributor first passed on every valid shard that was addressed to it. One faulty relay could then make it send the load once for each sibling. Each relay now has a budget of twice what an honest one can use.

## Repairs and fetches

A model had shown no gain in latency from repair through one member, so the first version repaired directly. That was wrong on a tight uplink.
All members lack the same shards, and each asked twice, so a loss cost 16 times its size on the link that had caused it. A missing batch cost eight times.
Now the members ask in an order that the batch selects, one base delay apart and doubling in number, and share what they get.

The simulator had 48 validators in six sites behind 80 Mbit/s, 2 MB/s of payload, and faults of 15 s. Each figure is one seed, on a draft of the new rate control.

| Fault | Repair bytes into a site for each payload byte: direct; shared | p99 during the fault | Drain |
| --- | --- | --- | --- |
| A quarter of stake is killed | 0.06; 0.01 | 3.2; 2.5 s | None |
| A quarter withholds shards | 0.20; 0.04 | 4.1; 2.8 s | 0; 3.2 s |
| Two whole sites are killed | 0.13; 0.00 | 2.8; 2.8 s | 21 s, and no recovery; none |
| A halt | 0.08; 0.02 | | 15.7; 13.7 s |

## Results

Three runs of `sites-96` on 32 quiet cores, before the shared repair:

| | Runs | Target |
| --- | --- | --- |
| Bytes into a site for each payload byte | 1.627; 1.636; 1.635 | 1.6 |
| p99 while a quarter of stake is dead | 2.83; 2.87; 2.70 s | 3.5 s |

Without a fault, the simulator's 1.58 bytes of messages for twelve sites are 1.20 of relayed shards, 0.15 of consensus, 0.11 of forwards, 0.10 of assignments and 0.01 of the rest.
Forwards and assignments shrink with the number of sites. Consensus grows with their size, and would need proposals to be passed on too.

One simulated run had 480 validators in 60 sites, on the same uplinks. When a quarter of stake died, the p99 was 4.1 s for the transfers of that second, and the usual 2.4 to 2.8 s from the next.
Consensus was then 0.24 bytes for each payload byte, and its bursts overflowed those uplinks in some rounds, also before the fault.

With 2,000 validators in 250 sites, selecting a shard's recipients takes 2.6 µs, and rebuilding all routes 50 to 110 µs, about once a second (`go test ./internal/validator/site -bench .`, on a contended host).
The first rebuild took 330 to 620 µs, mostly for allocations.

The pacer counts LAN traffic too. A member sends an eighth of its bytes over the uplink, so eight members at the uplink's rate just fill it, and the rate needed no change.

## Direct copies near CPU saturation

In `national-2000` on 240 hosts, 2.17 bytes entered a site for each payload byte. The counters cover the warm-up too, so these parts are estimates.

| Part | For each payload byte | Source |
| --- | --- | --- |
| Each shard once, with clients' copies and parity | 1.45 | 77.5 million passed shards. A calm network has 1.39, so parity is no large cause |
| Consensus | 0.1 to 0.2 | 0.24 MB/s for each member, partly through distributors |
| Repairs | At most 0.1 | 182,000 requests, if each were for 32 shards |
| Fetches | 0.04 to 0.20 | 3 GB from other firms, and 11.7 GB from the own firm, which has four sites |
| The rest, probably direct copies | 0.2 to 0.6 | By subtraction; no counter has them |

Of eight sampled validators, all dropped their consensus messages before the load, and one, on a slow host, dropped 19,000 data messages during it, against a mean of 600. So the queue drops are no general cause.

Among 2,000 validators a list may change every 4 s, and a withdrawal waits up to 8 s. Small networks and the simulator have 250 ms, and hid two causes:

- A listed sibling passes its accuser nothing until the withdrawal. The accuser already compared it again, and suspected it for twice as long. After 3 s of LAN faults, a site of four still got 1.31 copies of each shard
  12 s later. The comparison now omits the published suspects.
- Every member listed each short pause, and spent its rate limit. Once stale lists named over a minority, each accuser got direct copies. A member now defers a suspect that is already omitted, for one change interval.

32 validators in four sites ran on six contended cores, at 4,000 transfers/s for 22 s, with the list intervals of 2,000 validators. A quarter of stake paused for 0.9 s, six times.

| | Bytes into a site for each payload byte | Suspect lists | p99, s |
| --- | --- | --- | --- |
| Before | 2.37, 2.52, 2.55, 2.49 | 160, 166, 169, 161 | 3.8, 2.3, 4.4, 2.4 |
| The first change | 2.43, 2.31 | 148, 148 | 2.9, 2.8 |
| The first, and no lateness rule under CPU contention. Rejected | 2.52 | 152 | 3.2 |
| **Both changes** | 2.21, 2.34, 2.28, 2.20 | 89, 97, 91, 77 | 3.4, 3.0, 2.5, 3.7 |

A validator received about 1.9 in those runs, so the excess of its site about halved. Repair requests rose from 830 to 1,090 to between 1,070 and 1,340. The latency followed the host's other load, and shows no gain.
Uniform CPU saturation without pauses caused almost no direct copies, and no suspect in the simulator's national study.

## Saturated sites

In `national-2000`, a tenth of the hosts received 32 to 93 MB/s, against a median of 16. They were the ones that were already short of CPU time, and the relays sent a fifth more for them. There were two causes.

**False verdicts of distance.** During the handshakes of the start, 23 of 240 sites had no ping within 20 ms. The copies then kept the round trips of one site above that for the whole run. A check now counts only while the validator's own timers are on time.

**The comparison of distributors.** 192 validators on 24 hosts, with the list intervals of 2,000; two runs of each row. The first two rows had 24,000/s, and the others 22,000/s on other hosts.

| Rule | Hosts above 30 MB/s; the median is 14 to 21 | Suspect lists of 24 validators |
| --- | --- | --- |
| As it was | 4, 2 | 64, 38 |
| A shard counts for 700 ms instead of 100 | 2, 1 | 61, 30 |
| As it was | 5, 1 | 73, 50 |
| Only a distributor below a sixteenth of the mean fails | 3, 2 | 28, 38 |
| No comparison | 0, 1 | 7, 2 |

So no threshold helps, because only needed shards count, and a saturated distributor's are the last. **A validator now compares no distributors while it waits for the CPU.** It still finds dead and damaging siblings.
The cost is that it then repairs what a sibling withholds, instead of naming it. The p99 of these runs was 5 to 13 s, and followed the hosts' steal time rather than the rule.
