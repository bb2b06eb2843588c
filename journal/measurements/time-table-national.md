# Where the time goes at 20,000 transfers/s

## The questions that need 240 hosts

1. **What limits `national-2000`, which has never run, and which functions take a validator's CPU time among 2,000 peers?** 32 cores carry about 30 validators at this rate, so a local profile
   lacks all work that grows with the validator count. One run, cut to 40 s, with profiles. 25 s of `instant-wan-2000` on the same hosts separate the cost of rounds from that of transfers.

The scenario has 240 sites, and a site is on one host, so the smallest cluster is 240 hosts of 8 cores and a collector.

## Before the work on CPU time: commit ff1213b

One run each, with seed 512, on 2027-01-10. A host has 8 vCPUs, of which its tunnels take one or two, and about eight validators. Steal time was 7 to 11% on the median host, and 25 to 36% at the 90th percentile.
No run showed a fork, a changed position or a wrong balance.

| | `instant-wan-2000`, 25 s | `national-2000`, 40 s | Limit |
| --- | --- | --- | --- |
| Certified | 3,995/s | **7,510/s of 20,000** | |
| A typical transfer: in all; to the proposal; to the certificate; to the answer | 983; 452; 441; 89 ms | 4,869; 3,960; 736; 171 ms for the certified ones | 605 ms in the model, with a machine for each validator |
| p99 | 2.83 s | No outcome | 0.76 s in that model |
| Applied at half of the validators; 90%; the last | 508; 678; 12,626 ms | 833; 4,404; 49,665 ms | |
| The median validator: user space; kernel; syncs; waiting for batches | 30; 10; 6; 0.4% | 39; 13; 5; 5% | |
| Runnable without a core: median; 90th percentile | 50; 180% | 102; 248% | |

| Share of an ordinary validator's CPU time, from six profiles | At 4,000/s | At about 11,000/s received |
| --- | --- | --- |
| Transfers' signatures | 21% | 27% |
| Storing a batch, and reading its IDs and balances | 12% | 14% |
| Consensus, of which VRF proofs | 20%; 11% | 9%; 5% |
| Receiving packets, with the data plane's decisions; sending them | 8%; 6% | 11%; 9% |
| Execution; checking stored state; writing checkpoints | 4%; 3%; 3% | Not separated |

- **The validators wait for a core.** One gets about 0.55 of a vCPU there, and needs 0.4 at 4,000/s.
- **The overload became a collapse.** Validators received 6 MB/s of batches while 3.7 MB/s were certified. The largest firm's gateway was short of CPU time, and its share of the rate fell to 15 to 50 kB/s and stayed there.
- **At 4,000/s, slow gateways make the p99.** The slowest 1% waited 1.7 s for a proposal and 1.5 s for the answer. The Go client stayed with its first validator until that lagged by a second, so see [client-delay.md](../decisions/client-delay.md).

## The questions after that work

2. **Do the main job and its halt now meet their targets on 2,000 validators, with the Go client, and with sites?** The simulator showed neither the p99 of 59 s before the fault nor the waits for batches in the drain.
3. **What is left at 250 ms rounds, with and without jitter, and at which rate do these hosts saturate?** The gains in CPU time were measured among at most 32 validators, and tick votes only in simulation.

Five runs on 250 hosts and a collector, the cluster of the first table. All but the first are shortened.

## After it: commit 448ca20b

One run each, on 2027-01-10, all with the Go client. Steal time was 4 to 7% on the median host, and 15 to 27% at the 90th percentile, so **these hosts were somewhat better than those above,** and a difference mixes the code with the machines.
The lab also no longer pins nine validators to eight cores, which had left two of them half a core each on a third of the hosts. No run showed a fork, a changed position or a wrong balance.

| | `halt-2000`, before the fault | With four sites for each firm, 18 s | `instant-wan-2000`, 25 s | `instant-jitter-2000`, 25 s | `national-2000` at 8,000/s, 15 s |
| --- | --- | --- | --- | --- | --- |
| **p99,** and its limit, in s | **5.62;** 3.65 | **3.77;** 3.65 | **1.22;** 0.76 | **4.90;** 1.96 | **16;** 0.76 |
| Typical, in ms: in all; to the proposal; to the certificate; to the answer | 3,317; 1,849; 1,321; 146 | 2,751; 1,632; 1,024; 95 | 798; 375; 367; 55 | 2,122; 1,010; 1,006; 105 | 1,740 in all |
| The slowest 1%, likewise | 5,901; 4,238; 1,308; 353 | 3,879; 2,670; 1,030; 175 | 1,354; 752; 419; 180 | 5,224; 3,823; 1,167; 233 | 17,218 in all |
| Applied at half of the validators; 90%; the last, in ms | 1,436; 1,846; never | 1,114; 1,191; 4,758 | 415; 515; 3,685 | 1,111; 1,335; 22,413 | 602; 948; 38,351 |
| The median validator, in %: user space; kernel; syncs; waiting for batches; without a core | 17; 10; 1; 0; 25 | 16; 5; 0; 0; 8 | 25; 9; 3; 0; 27 | 22; 8; 1; 0; 21 | 44 in both; 4; 0; 72 |
| Mean interval, in ms | 1,973 | 2,005 | 249 | 586 | 305 |
| Bytes into a site for each payload byte, over the whole run; the limit is 1.25 | 1.95 | 2.96 | 2.60 | 3.32 | 2.13 |

The limits are the p99s of the model of these rules, with a machine for each validator.

| The halt of 15 s | 78705e4, basic client | Now | Now, with sites | Limit; with sites |
| --- | --- | --- | --- | --- |
| First block after the heal | 14.8 s | 0.3 s, for a block prepared before | 2.0 s | 1.7 s |
| Longest later gap | 6.4 s | 5.5 s | 3.3 s | 2 s |
| Drain | Over 55 s | 35.7 s | 24.6 s | 14 s; 6 s |
| Unresolved transfers | 6,664 | 0 | 0 | 0 |
| Validators behind at the end, 20 s after the load | 37, after 30 s | 64 | 8, of one site | 0 |
| In the drain: transfers a second; the median validator's wait for batches | | 5,700; 58% | 6,900; 27% | |

| `national-2000`, offered in steps | 8,000/s | 12,000/s | 16,000/s | 20,000/s |
| --- | --- | --- | --- | --- |
| Certified each second | 7,300 | 8,200 | 10,600 | 11,100 |
| Cores of the median validator; its threads without a core | 0.44; 0.7 | 0.55; 1.6 | 0.51; 1.3 | 0.52; 1.3 |
| Mean interval, in ms | 305 | 972 | 788 | 822 |

170,487 of its 939,173 transfers had no outcome 20 s after the load, nearly all of the largest firm, and 50 validators were behind.

- **With 2 s rounds the validators mostly wait, and the tail is before the proposal.** Under jitter, every firm has the same p99, so the cause is common to them.
- **The last validators are on slower machines, and they stop for good.** Their hosts' tunnels lose packets. Validator 31 then sent 7,000 to 9,400 small packets a second, more than a healthy one sends, and applied no block in 110 s.
- **20,000/s is not reached: the ledger carries 11,000/s, and a p99 near 1 s only at 4,000/s.** The largest firm's gateway had a share of 0.4 to 0.6 MB/s for much of the run, and its link's measured rate fell to 3.6 MB/s.
- **Threads wait for a core while a third of the host is idle.** Siblings get the same work at the same instant, and these hosts' kernels are set to pack tasks on few vCPUs. Eight busy loops did get all eight.
  One core for each validator by affinity has not been compared with that.

| Share of an ordinary validator's CPU time in `national-2000` | |
| --- | --- |
| Transfers' signatures | 17% |
| Receiving packets, with the data plane's decisions; sending them | 15%; 9% |
| File writes; reading IDs and balances | 8%; 4% |
| Digests of transactions and batches; erasure decoding | 7%; 5% |
| Consensus | 7% |

## One host with 32 cores

Three alternating runs of each commit.

| Scenario | ff1213b | eac7f767 |
| --- | --- | --- |
| `national-12`, 20 s at 20,000/s: p99 in ms; cores | 755, 756, 749; 0.89, 0.86, 0.85 | 762, 765, 755; 0.68, 0.67, 0.63 |
| `instant-wan-32`, 20 s: the same | 850, 847, 851; 0.36, 0.37, 0.35 | 862, 856, 881; 0.33, 0.31, 0.36 |
| `instant-failure-32`, only the kill: p99 during it | 1,167, 1,139, 1,996 | 1,223, 1,947, 1,363 |

The causes found in these runs, and the fixes that followed, are in [heavy-loss.md](../decisions/heavy-loss.md) and [repairs-in-a-backlog.md](../decisions/repairs-in-a-backlog.md). Those fixes have not run on many hosts.

## The questions after 24 hosts carried the load

4. **Do 2,000 validators now carry 20,000/s, and what costs more among them than [among 192](site-hosts.md)?**
5. **Does a consensus broadcast through one member of each site shorten rounds?** It saves packets only where a broadcast has thousands of peers.

`national-2000`, cut to 20 s, with and without that change, and `instant-wan-2000`, cut to 15 s, on 240 hosts and a collector.

## Commit 9ac67fbb

One run each, with two threads for each validator. Steal time was 5% on the median host, and 17 to 25% at the 90th percentile. No run showed a fork, a changed position or a wrong balance.

| | `instant-wan-2000` | `national-2000` | The same, with direct consensus broadcasts |
| --- | --- | --- | --- |
| Certified; unresolved 10 s after the load | 4,016/s; 0 | **13,970/s; 120,151** | 11,290/s; 173,695 |
| **p99,** and its limit | **0.91 s;** 0.76 | No outcome; 0.76 | No outcome |
| Typical, in ms: in all; to the proposal; to the certificate; to the answer | 675; 338; 292; 44 | 2,740; 1,396; 1,105; 235 | 3,558; 2,050; 1,243; 262 |
| Applied at half of the validators; 90%; the last, in ms | 330; 358; 18,277 | 1,141; 2,589; 45,159 | 1,444; 4,197; 44,468 |
| The median validator: user space; kernel, in % of a core | 20; 6 | 38; 15 | 34; 14 |
| Mean interval | 250 ms | 601 ms | 978 ms |
| Bytes into a site for each payload byte | 1.86 | 2.21 | 2.73 |

- **The collapse starts at the largest firm's two gateways.** The host of one has nine validators and the load generator, and gave it 0.53 of a core. Within seconds, 50 to 80 MB waited for its workers.
- **Being behind cost more than keeping up.** That gateway then fetched up to 8.9 MB/s beside 10 MB/s of shards, and never returned. The client's copies added load for everyone, and the other firms' validators refused it 118,000 times.
- **An overloaded host is not idle.** In 11 s of the third run, one sampled host had 8% idle time, 21% steal time and about 25 runnable threads. The idle third of the median host is an average over stalls and bursts.

## The question after those fixes

6. **Does the collapse at the gateways end, and do 2,000 validators carry 20,000/s if a firm's client has all of its validators?** Among 192 validators no site collapsed. `national-2000`, cut to 20 s, with each kind of ingress.

## Commit 758da0b9

One run each, on hosts with 6% steal time at the median and 24 to 28% at the 90th percentile. No run showed a fork, a changed position or a wrong balance. Both ended with some sites on the slowest hosts still behind.

| | `national-2000` | The same, and a client has all of its firm's validators |
| --- | --- | --- |
| Certified during the load; unresolved 10 s after it | **19,500/s; 0** | 15,400/s; 0 |
| **p99** | **12.2 s** | 22.1 s |
| Typical, in ms: in all; to the proposal; to the certificate; to the answer | 2,972; 1,782; 936; 250 | 7,523; 6,012; 1,311; 197 |
| Applied at half of the validators; 90%; the last, in ms | 963; 2,844; 24,651 | 2,040; 4,932; 43,442 |
| The median validator: user space; kernel; without a core, in % | 36; 16; 99 | 36; 18; 103 |
| Mean interval; bytes into a site for each payload byte | 515 ms; 2.17 | 1,124 ms; 2.55 |

- **The gateways no longer collapse, and the ledger carries the load, in a slow equilibrium.** Validators accepted 775,000 transfers for 640,000 offered, and a batch took 0.5 to 1 s to spread, against 0.15 s without load.
- **More validators for a client made it worse,** against my expectation from 192 validators.

## The questions after the rules for copies and suspects

7. **Does `national-2000` leave its slow equilibrium without the client's copies?**
8. **Do the fixes for heavy loss, repairs and the pacer bring `halt-2000` and `instant-jitter-2000` to their targets?** None of them has run under jitter at this size, where 64 validators stayed behind.

Three runs on 250 hosts and a collector. `halt-2000` has its whole length.

## Commit 0db82bcd

One run each, with the Go client. **These hosts were the worst so far,** so the runs do not show what the changes since 758da0b9 and 448ca20b gained or cost.
No run showed a fork, a changed position or a wrong balance. In `national-2000`, the checker's replay of balances ended at block 167, which had transfers without an answer.

| | `national-2000`, 30 s | `halt-2000`, before the fault | `instant-jitter-2000`, 20 s |
| --- | --- | --- | --- |
| Steal time: median host; 90th percentile | 8; 29% | **20; 44%** | **16; 45%** |
| Certified during the load; unresolved 14 s after it | **13,500/s; 95,912** | 4,000/s; 0 | 4,000/s; 0 |
| **p99,** and its limit, in s | No outcome; 0.76 | **7.1;** 3.65 | **3.91;** 1.96 |
| Typical, in ms: in all; to the proposal; to the certificate; to the answer | 9,493; 7,782; 1,523; 185 | 3,530; 1,990; 1,375; 164 | 2,049; 965; 962; 120 |
| The slowest 1%, likewise | 41,475; 37,610; 1,079; 2,780 | 9,566; 4,937; 1,982; 2,639 | 4,126; 2,784; 969; 365 |
| Applied at half of the validators; 90%; the last, in ms | 1,974; 5,171; 44,210 | 1,510; 2,102; 90,178 | 1,045; 1,184; 2,885 |
| The median validator, in %: user space; kernel; without a core | 36; 14; 92 | 16; 8; 25 | 19; 6; 22 |
| Mean interval, in ms | 1,398 | 1,974 | 516 |
| Validators behind at the end | 87 | 77 | 0 |

After the partition of `halt-2000`, the first block took 1.5 s, the longest gap was 5.0 s, and **the drain took 66 s, against 36 s at 448ca20b.** It carried 4,600/s, and a typical round took 3.3 s, mostly in waits for batches.

**What stands in the way**

- **20,000/s needs about 0.5 of a core for each validator, and these hosts have little more.** One of the five runs since 9ac67fbb carried the load. Among 192 validators the same hosts are half idle, and the p99 is 1.4 to 3.6 s.
- **An overloaded ledger carries less than its limit.** Rounds of 1.4 s then have large blocks, and a tenth of the validators wait for batches most of the time. Without most copies (836,000 accepted for about 805,000 certified), it still fell to 13,500/s, so the copies were not the main cause, as I had guessed.
- **Proposals list batches that slow validators lack,** in the drain as well as in the overload. The wait for batches is the largest share in both.

Left to try: list only what a quorum has validated once rounds are late; bound a block at a multiple of the recent ones; send the manifest before the proposer has executed it; and a counter for direct copies into a site.

## The question before the last changes

9. **Why does a round take three times as long at 20,000/s, while the median validator uses half a core, as it does among 192?** No run has measured the hosts' tunnels, which carry each packet in user space.
   Two hosts show what a packet costs there. Then `national-2000`, cut to 20 s, runs on 240 hosts with each host's round trip, loss and tunnel time, and with each validator's packets by type.

## Commit 7cce1f5b, in steps

One run, with 6 s at 8,000/s, 7 s at 14,000/s and 17 s at 20,000/s. Steal time was 9% on the median host, and 26% at the 90th percentile. It showed no fork, changed position or wrong balance, and every transfer was resolved.

| | 8,000/s | 14,000/s | 20,000/s |
| --- | --- | --- | --- |
| Completed each second; p99; mean interval | 7,800; 0.97 s; 251 ms | 12,400; 2.3 s; 270 ms | 13,500; 14.6 s; 549 ms |
| Typical, in ms: to the proposal; to the certificate; to the answer | 360; 278; 77 | 433; 432; 98 | 1,632; 1,240; 410 |
| Applied at half of the validators; 90%; the last, in ms | 353; 446; 10,597 | 497; 742; 14,789 | 1,283; 3,004; 20,525 |
| The median validator: cores; waiting for batches | 0.37; 0.1% | 0.46; 1.6% | 0.53; 13% |
| A host's idle time: median; 10th percentile | 44; 16% | 32; 8% | 17; 6% |
| The median host's tunnel: its single thread; round trip, and that of the slowest tenth of packets | 26%; 6 and 28 ms | 35%; 10 and 45 ms | 47%; 27 and 90 ms |
| Bytes into a host, in MB/s: median; 90th percentile | 7; 8 | 12; 14 | 16; 32 |

- **The tunnels are not the limit, as I had guessed. CPU time is.** A quorum needs the hosts up to about the 70th percentile, and the slowest quarter is saturated from about 17,000/s.
- **A saturated site got two to four copies of each shard,** because its members suspected each other: [sites.md](../decisions/sites.md#saturated-sites).
- **A page's first use takes 7 to 15 µs on these hosts, against 1 to 3 for a reused one** (a test program on 25 hosts). In the 12 s after a step to 22,000/s, one host's validators took about 70,000 new pages a second, which is a sixth of their CPU time.
  So a backlog is dearer than the same work on time.

## The question after the changes for saturated hosts

10. **Do the gains among 192 validators hold among 2,000, and what is then left to tune?** There, 21,000/s had a p99 under 2 s, but the drain and the tail under jitter were always shorter than at full size.
    `national-2000`, `instant-jitter-2000` and `halt-2000`, each shortened, on 250 hosts and a collector.

## Commit f6deee00

One run each, shortened, with the Go client. Steal time was about 4% on the median host, and 17 to 30% at the 90th percentile, so **these hosts were better than those of the two tables above.** No run showed a fork, a changed position or a wrong balance, and every transfer was resolved.
In the second run, the nine validators of one host did not start, because I had left too little time after the first.

| | `national-2000`, 30 s | `instant-jitter-2000`, 20 s | `halt-2000`, before the fault |
| --- | --- | --- | --- |
| Certified each second during the load | **16,600** | 4,000 | 4,000 |
| **p99,** and its limit, in s | **28.9;** 0.76 | **2.50;** 1.96 | **5.8;** 3.65 |
| Median, in ms: in all; to the proposal; to the certificate; to the answer | 6,100; 4,556; 993; 365 | 1,913; 890; 929; 83 | 3,405 in all |
| The median validator's cores; mean interval, in ms | 0.54; 653 | 0.25; 505 | 0.21; 1,923 |
| Bytes into a host, in MB/s: median; 90th percentile | 16; 18 | | 34; 35 |
| Validators behind at the end | 11 | Only those nine | 11, after the fault |

After the partition, the first block took 1.6 s, the longest gap was 4.0 s, and the drain 36.6 s.

- **Saturated sites no longer get copies, and few validators stay behind.**
- **The tail of `national-2000` is the largest firm's,** with a p99 of 31 s against 15 s for the next firm and under 9 s for all others. One of its gateways fell behind for good, and the other accepted a tenth of the firm's load for 24 s.
- **Without sites, the tunnels limit the drain.** Their single thread is 66% busy before the fault, and 92 to 98% in the drain, at 45 to 55 MB/s and round trips of up to 1 s. A validator then gets 1.66 bytes of shards for each certified byte.

## The last question

11. **What are the release's figures, and do gateways with enough CPU time end that tail?** `national-2000` at its whole length with `--prioritize-gateways`, and the shortened `halt-2000` with the slower start of a drain.

## Commit 200b74a5: the final table of 0.5.0

One run each, with the Go client. Steal time was 3 to 4% on the median host, and 10 to 25% at the 90th percentile. Neither run showed a fork, a changed position or a wrong balance.
`national-2000` stopped 14 s after its load, with a backlog. Its checker had then verified the chain to height 299, and clients had positions in block 300, which counts as a violation.

| | `national-2000`, 60 s, with `--prioritize-gateways` | `halt-2000`, before the fault | Limit |
| --- | --- | --- | --- |
| Certified each second during the load; unresolved | **19,200; 2,355 of 1,201,033** | 4,000; 0 | |
| **p50; p99,** in s | **3.5; 48.6** | 3.5; **5.7** | A p99 of 0.76; 3.65 |
| The p99 of the largest firm; the next; all others | 55; 9.2; at most 6.6 | | |
| Typical, in ms: to the proposal; to the certificate; to the answer | 1,947; 1,136; 488 | 1,990; 1,358; 128 | |
| The slowest 1%, likewise | 50,512; 497; 318 | 4,425; 1,251; 206 | |
| Applied at half of the validators; 90%; the last, in ms | 1,095; 1,874; 31,066 | 1,375; 1,931; 9,886 | |
| The median validator, in %: user space; kernel; syncs; waiting for batches; without a core | 42; 14; 8; 7; 97 | 14; 6; 0; 0; 10 | |
| Mean interval, in ms | 527 | 1,936 | 250; 2,000 |
| Validators behind at the end | 31 | 8, all on one host, after the fault | 0 |

The limits are the p99s of the model of these rules, with a machine for each validator. After the partition, the first block took 1.6 s, the longest gap was 4.4 s, and **the drain 36.8 s,** at 5,800/s.
So the slower start of a drain (2ec5c014) gained nothing on these hosts, against 3 s in the simulator.

**The p99 of 49 s is probably due more to the client's order than to the ledger's rate.** The ledger was 800/s short, which is a backlog of about 7 s of the largest firm's load. But a refused transfer went to the back of its client's queue, and some had over 20 s between attempts.
Commit 2bd19f2f retried them first. In the client's model, the longest wait in an overload fell from 30 to 34 s to 17 s, where arrival order gives 15. **It is reverted:** after a refusal the window holds one transaction,
so a payment that stayed refused blocked every later call, even a key's revocation. [On 24 hosts](site-hosts.md#the-seventh-question) it showed no gain, but those never had a long backlog.

**What stands in the way**

| Target | Obstacle | Measurement |
| --- | --- | --- |
| `national-2000`: p99 1.0 s | CPU time. These hosts give a validator about 0.55 of a core, and 20,000/s takes all of it, so each hop waits for a core. No part is over a sixth: [batch-cpu.md](../decisions/batch-cpu.md) | 29 µs for each transfer. The p99 is 0.97 s at 8,000/s, and under 2 s at 21,000/s among 192 validators |
| The same, with one firm at about 9,000/s | Its two gateways. With three times the CPU weight, one still fell behind for good after 26 s, and received copies for its slowed siblings | Validator 25: 120 MB waiting for validation, and four suspects |
| `halt-2000`: drain 28 s | A host's tunnel carries 45 to 55 MB/s, and the steady load takes 34 of them, with parity of about a half under this jitter | The table of f6deee00 |
| The same: p99 3.9 s before the fault | Not established. The slowest 1% miss one proposal, and a packet already waits up to 0.1 s in the tunnel | 3.7 s among 192 validators on such hosts |
| `instant-jitter-2000`: p99 2.0 s | The typical transfer already takes 1.9 s: 0.9 s to a proposal, and 0.9 s to its certificate | The table of f6deee00; the model's p99 is 1.96 s |

Left to try: a client that retries its oldest transfers first, but probes with each call in turn; a gateway that stops being a distributor while it is busy; no hints while the links are the limit; less parity in a drain; and a signature library with AVX-512 IFMA.
