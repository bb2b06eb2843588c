# Relay avoidance on full links

## Problem

`overload-links-8` offers twice what its 100 Mbit/s links carry. The limit is about 17,400 transfers/s, and 78705e4 settled 10,500 to 13,000.
A relay with a full link drops shards, so senders avoided it for 8 s. Its load moved to the others, which then overflowed too. At 50 Mbit/s a sender's median was 3 healthy relays of 7.

## Options

While links are full, each relay's link is part of the capacity. Avoiding `j` of `m` relays costs `j/m` of it. Keeping them costs only the part of that which they drop.
So avoidance pays only with spare bandwidth, where it saves repairs, or for a relay that delivers almost nothing.

| Option | Result |
| --- | --- |
| Use all relays while under three quarters are healthy | 15,500/s. It proved the cause, but also uses dead relays |
| Weigh each relay by its delivery | Not built. Among 2,000 validators, one sender has too few samples of a relay |
| Bound the avoided share by the link's headroom | Not built. A sender knows only its own link |
| **Two classes** | Chosen; below |

A **silent** relay is always avoided. That includes one that delivers under half of what the others do, because a slow minority's loss would otherwise lower everyone's rate.
Of the **degraded** ones, the worst are avoided: a third of the relays at most, and an eighth during a backlog. With seven relays that is none.

## Measurements

Three alternating runs of `overload-links-8` on 32 quiet cores. The new build also pauses during late rounds.

| | 78705e4 | New |
| --- | --- | --- |
| Outcomes a second in the overload | 11,192; 11,887; 12,988 | 17,882; 17,468; 17,932 |
| p99 | 60; 68; 62 s | 32; 34; 33 s |
| Time from the overload's end to a p99 under 3.5 s | 40; over 56; 48 s | 12; 16; 16 s |

This rule alone, in one run each on four contended cores, with transfers of 2 kB and a limit of 4,350/s: the backlog drained at 2,468/s before and 4,119/s after.
At 50 Mbit/s on those cores, the drain rose only from about 1,100/s to 1,200 to 1,400/s of 2,175/s. The first guess was a second cascade through the silent class.
A log of the classes refuted it: 6 or 7 of 7 relays were in use, almost no shard was lost, and the quorum delay was high. The cores had about 50% steal time, so that run says little.

## Noticing a dead relay

Among 2,000 validators at 4,000 transfers/s, a relay sends about one shard a second, so silence alone takes about 5 s to show. A [site](sites.md) shortens that in two ways.
A sibling's suspect list marks the relay within a second, at most once a minute, since the list may be false. A whole site's silence shows up to four times sooner than one relay's.
Without sites, the 5 s remain.
