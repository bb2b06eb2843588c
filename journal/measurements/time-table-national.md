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
