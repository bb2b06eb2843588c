# Runs at 1,000 and 2,000 validators

docs/performance.md has the current figures. Each run below was made once. The last section has the runs after the fixes.

## Roofline

The network floor is 3.73 s with jitter. Local work on a round's critical path was estimated at 5 ms of execution for
the proposer and again for the others, 10 ms for 55 committee votes, 5 ms for two aggregates and four fsyncs: about
35 ms. A validator's steady load is 4,000 signatures/s at 12 to 20 µs (0.05 to 0.08 core), 2,700 datagrams/s at about
15 µs (0.04 core) and 6 µs for each transfer in the ledger (0.025 core). So only hops can move the p99.

## reference-1000

| Commit | p99 | Prepare sent, commit sent, certified (mean ms after the proposal) |
| --- | --- | --- |
| 22aa8dc | 4,035 ms | 585, 939, 1,269 |
| 597d672 | 3,926 ms | 585, 883, 1,154 |

The gain is that of sending prepares and commits twice (44d0675); the simulator had predicted 110 ms. The other change
between the two commits only affects retries, of which the runs had about 100. `reference-1000-failure`, `wan-64` and
`partition-64` were measured at 22aa8dc, on links where copies are not sent; the other one-host runs and
`reference-2000` at 44d0675.

The first multi-host attempt, 64 validators on eight 4-core machines, halted at its first loaded block. The tunnels
took 1.5 of the 4 cores, loss raised parity, repair and retries, and those raised the loss. data-plane-congestion.md
has the fix. Later runs used 8 cores for 8 validators, and the busiest still reached 73%.

## reference-2000: 6.25 s against 4.2 s

The first ten seconds of the window had a p99 of 6 to 16 s. The warm-up began 23 s after the processes started, so two
million handshakes may not have ended; that is a guess. The rest stayed between 4.0 and 5.9 s, so it misses too.
Prepares left at 927 ms against 585 at 1,000 validators, and 6.5 million messages were dropped from send queues against
18,000. A full datagram to 2,000 peers is 2.9 MB, the pacer's burst is 3 MiB, and it refills at 23 MB/s: a proposer's
priority, its copy and a body of three datagrams cannot leave in under 250 ms. Not tried yet: a burst that scales with
the peer count, short batch IDs in the body, and a longer wait before the warm-up.

## thousand-one-host

At 00a4d92 and 22aa8dc the ledger stopped within one block of the load's start, with every core busy. A system profile at
22aa8dc had 21% in sending, 21% in decoding batches, 14% in checking batchers' signatures and 6% in advertisements. So
the time went to very many tiny batches. Once heartbeats and batches are late, each of 1,000 ingress validators batches
its own one or two transactions, and each such broadcast costs all 1,000 a signature check and several packets.
597d672 makes lightly loaded validators try every candidate batcher first. In the unit test that cuts 40 broadcasters
to at most 8.

With it the ledger no longer halts, but the scenario still fails: 13,715 of 24,196 transfers certified, a mean interval
of 8.9 s, 99% host CPU and 139 MiB. The checker also lists block entries that no response accounts for, as it must when
transfers stay unresolved; so that run does not establish conservation. The same profile had 10% in page faults and 8% in Go's sysmon thread. Not tried
yet: fewer committee vote copies under CPU pressure, cheaper advertisements, a smaller heap, and coarser shaper wake-ups.

## partition-64: slow drain

Blocks resumed 0.6 s after healing, but the 265,000 waiting transfers grew to 523,000 by the end of the load, and drained
in the 35 s after it. The validators answered 7.7 million refusals, 15% of rounds needed a second period, and obtaining
a proposal's batches took 742 ms on average. Draining in 30 s needs 13,000 transfers/s, or about 40 cores for 64
validators, and the host has 32; but throughput below the offered 4,000/s is the congestion control's doing. No fix was
tried. A run on 8 hosts, to separate the two causes, could not be checked because half of its histories were lost.

## byzantine-120: one miss in three runs

| Commit | Longest gap under `flood` | p99 under `flood` | p99 under `censor`, worst firm |
| --- | --- | --- | --- |
| 2281bf3, before congestion control | 2.6 s | 8.5 s | 5.9 s for all firms |
| 22aa8dc | 2.8 s | 9.6 s | 6.7 s |
| 597d672 | 10.5 s | 15.4 s | 9.8 s |

None had a violation. `censor` starts 4 s after `flood` ends, and congestion control economizes for 15 s, so the two
misses probably have one cause. The p99 under `drop_relay` also rose from 3.8 s to about 9 s when congestion control
arrived, which suggests that faulty relays' loss is taken for congestion. This has not been profiled or fixed.

## After the fixes

| Scenario | Before | 1129dce | Where the changes are recorded |
| --- | --- | --- | --- |
| `reference-1000`, 125 machines | 3,926 ms | 3,729 ms | fan-out.md, whose model predicted 3,796 |
| `reference-2000` | 6,250 ms on 225 machines | 4,021 ms on 250, with 70 s before the warm-up | fan-out.md: 4,114 |
| `reference-1000-failure`, away from its faults | 2,760 ms on 125 machines | 2,607 ms on 167 | fan-out.md: 2,529, and 75 ms optimistic |
| The same, worst firm over the whole run | 111 s | 35 s, against 31 s for all | data-plane-congestion.md |
| `thousand-one-host` | 43% unresolved | 4,627 ms | one-host-efficiency.md |
| `partition-64` on 16 machines | not checked | under 3 s 24 s after healing | backlog-drain.md |
| 16 validators on two machines | 21.7 s | 3,627 and 3,539 ms | The cause of the first figure was never found |

Two of these comparisons also changed the number of machines, so they do not isolate the code's gain. The 2.4 million
consensus messages that `reference-2000` still dropped from send queues cost no round; they are probably from start-up.

## One hour

`hour-8` at 772ae2f certified all 14,561,272 transfers. Mean resident memory rose steadily from 225 to 301 MiB. A heap
profile after 11 million transfers showed one part that follows history: the ID index's filters, 21 MB of a 24 MiB budget,
which the garbage collector doubles. That budget fills in almost exactly an hour. With 8 MiB, a single validator's memory
over 11 million transfers went from 315 to 323 MiB, against 310 to 346. The smaller budget costs a few more page-cache
reads for each new ID; the lookup figures at 10 and 100 million IDs in id-index.md are from before it.

At 6f6d9ba the full hour ran with 4 validators, because 8 did not fit the disk, and killed firm 3. It certified all 14,561,272 transfers.
Mean memory in each five minutes was 153, 160, 165, 171, 172, 173, 163, 162, 167, 172, 175 and 172 MiB, and the largest process had 241 MiB. The
p99.99 was 2.50 s, against 4.75 s with 8 validators on four hosts at 772ae2f. CI ran on the host's other 16 vCPUs from minute 23 to 31.

## Every one-host scenario at 6f6d9ba

The first pass ran while other virtual machines took CPU time from the host. The sign was a `host_cpu_percent` far above the processes'
own sum: 97% against 60% in `fast-rounds-64`. `/proc/stat` showed 5,500 s of steal time in 13 minutes. The runs that it hurt were
repeated once, with steal time logged and under 2%. The figures are the overall p99.

| Scenario | First pass (host CPU) | Second pass (host CPU) |
| --- | --- | --- |
| `wan-64`; with queries and subscribers | 2.52 s (53%); 2.63 s (56%) | 2.50 s (45%); 2.53 s (46%) |
| `slow-links-64` | 30.2 s (86%) | 4.55 s (47%) |
| `fast-rounds-64` | 123 s and **31 unresolved transfers** (97%) | 1.04 s (47%) |
| `peak-failure-64` | 4.28 s (81%) | 2.85 s (47%) |
| `headroom-24` | 93 s (90%) | 2.95 s (76%) |
| `thousand-one-host` | 10.3 s (92%) | 5.43 s (79%) |

`jitter-64`, `crashes-120`, `byzantine-120`, `burst-24`, `overload-24` and `smoke` ran once. `partition-64` is in backlog-drain.md.

A regression could have hidden in that noise, so two of them alternated with older commits on another host. `headroom-24` is in
backlog-drain.md. `thousand-one-host` had 5.81, 4.88 and 4.59 s at 633acef, and 5.46, 4.50 and 4.55 s at 6f6d9ba; in the first pair the vCPUs
waited 99 and 74 s for their host. Its p99 follows the CPU's speed, and the target has no margin for a host that is 10% slower.
Whether older commits degrade less on a starved host was not measured.

Catch-up with 24 validators ran at 107,000 to 136,000 transfers/s at fd9e072, and 114,000 to 133,000 at 6f6d9ba.
