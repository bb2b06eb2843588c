# Where the time goes at commit 78705e4

One run each, on 2027-01-10, on virtual machines with 8 vCPUs. Their traffic passes through tunnels that take 1.1 to 2 of those cores. The tunnels of a host carried at most
about 55 MB/s each way, and dropped the rest. Phase times are from one validator on each host.
No run showed a fork, a changed position or a wrong balance; the replay of `halt-2000` ended early, as stated below.

## The main job: 2,000 validators on 250 hosts

The first 55 s of `halt-2000.json`, with seed 550117: 4,000 transfers/s, 2 s rounds, 300 ms of jitter and 1% loss.

| | Measured | Limit, and how it was counted |
| --- | --- | --- |
| A transfer, typical | 3.3 s (the median second's p50) | 2.6 s: a model of this protocol and network, with a machine for each validator |
| The slowest 1% | **4.83 s**; 4.24 s in the median second | 3.65 s in that model. With no fixed interval and the best protocol that keeps the promises, 1.56 s |
| CPU time for each transfer at one validator | 62 µs | About 15 µs: signature 6.5, ledger 2.5, hashes and coding 2, packets 1.5, rounds 2.5 |
| Bytes received for each payload byte | 1.9 | 1.25: headers, proofs and 1% loss on two hops |

| Phase, in ms from the block's timestamp | Half of the validators | 90% | 99% | The last |
| --- | --- | --- | --- | --- |
| Prepare vote sent | 568 | 834 | 1,464 | 3,109 |
| Commit vote sent | 899 | 1,192 | 1,825 | 5,539 |
| Certified | 1,219 | 1,559 | 2,132 | 12,447 |
| Applied | 1,236 | 1,592 | 2,163 | 8,587 or later |

Each row pools all rounds, and has only the observations that ended within the 55 s.

| Share of a validator's time | Median | 90th percentile |
| --- | --- | --- |
| Computing, in user space | 17% of a core | 20% |
| In the kernel, mostly to send and receive | 8% of a core | 10% |
| Saving votes and committing, with their syncs | 1% | 3% |
| Waiting for a proposal's batches | Under 1% | 1% |
| Runnable threads without a core, in thread-seconds a second | 0.16 | 0.56 |

**The validators mostly wait:** for the next scheduled round, and for six hops of votes. Local work is about 40 ms of a round's 1,236.
**The last ones are on slower machines.** Steal time was 5% on the median host, and 29% on the median host of the slowest tenth.

## The same run: a halt of 15 s

| | Measured | Limit |
| --- | --- | --- |
| First block after the heal | **14.8 s**, in period 4 | 1.7 s, in a model of the data plane |
| Drain | **Not finished after 55 s** | 14 s: the backlog over the tunnels' spare rate, and the last transfer's own wait |
| Without an outcome 30 s after the load | 6,664 of 519,138 | 0 |
| Validators that were still behind then | 37 | 0 |

| Seconds after the heal | CPU of a validator | Sent; received | What it waited for |
| --- | --- | --- | --- |
| 1 to 14 | 0.32 core | Up to 14 MB/s; 7 MB/s | Votes, which were dropped with the data. In period 1, 98% prepared and 15% committed |
| 15 to 53 | 0.37 core | 6.1; 6.1 MB/s | Batches that proposals listed: 1.2 s for each proposal, against 6 ms before. 7 of 13 rounds needed a later step or period |

**Here too the validators mostly wait, so their coordination must change.** In the second row the tunnels were nearly full, but under half of their bytes were newly settled payload. The unresolved transfers belong to three firms whose gateways had fallen behind; two of those three hosts had 36% and 52% steal time.
The lab's clients can use only their own host's validators, so they had no other to try. One host's history ended early, which also ended the checker's replay.

## Short rounds: 1,000 validators on 125 hosts, 4,000/s, 500 ms rounds

| Network | p50 | p99 | Of the p99: until the proposal; to the certificate; to the answer | Real interval | Applied at half; 90%; the last | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| Plain WAN | 0.87 s | 1.18 s | 797; 372; 116 ms | 500 ms | 359; 401; 1,011 ms | 0.26 |
| 300 ms of jitter | 2.14 s | 2.68 s | 1,556; 1,120; 239 ms | **802 ms** | 1,083; 1,170; 1,539 ms | 0.26 |

## Rate: `ramp-250.json`, two validators on each host, plain WAN, 2 s rounds

| Offered | p99 | Cores of the median validator | Remark |
| --- | --- | --- | --- |
| 4,000/s | 2.58 s | | |
| 20,000/s | 2.84 s | 0.65, or 33 µs a transfer | 14 MB/s each way |
| 30,000/s | 4.76 s | | |
| 45,000/s | 31 s | 1.45 | The ledger applied 44,000/s, near the tunnels' limit. The slowest transfers were at gateways whose hosts had 16 to 50% steal time |

## One host with 32 cores, three alternating runs

| Scenario | 78705e4 | Other build |
| --- | --- | --- |
| `thousand-one-host.json`, cut to 60 s: p99 | 10.1, 10.5, 8.0 s | The first release, d6fd23a: 4.8, 4.8, 5.0 s |
| The same: host CPU | 85, 87, 89% | 75, 75, 80% |
| `shared-uplinks-96.json`: drain; the limit is about 14 s | 65, 50, 55 s: it ends only after the load | With a trial patch that pauses all senders in a late round, and restarts them at the rate's floor: 37, 26, 34 s |
| The same: longest gap between blocks after the heal | 5.8, 6.0, 5.7 s | 4.2, 3.8, 3.5 s |
