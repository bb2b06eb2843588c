# A host of `national-2000`, on 24 hosts

A validator receives every transfer, so a host with one site of eight does nearly the same work among 24 hosts as among 240. `national-192` is `national-2000` with 192 validators,
12 firms and 24 sites. It lacks only the work that grows with the validator count, and costs a tenth.

## Questions that one machine cannot answer

1. **Why do threads wait for a core while a third of the host is idle, and do fewer threads or pinned cores help?** The local machine has other processors, no tunnels, and a kernel that spreads tasks.
   Five runs, each with 10 s at 8,000, 14,000 and 20,000 transfers/s, and with profiles.

## Threads and pinning, at commit 1e819df6

One run of each variant, in this order, on the same hosts. Three or four of the 24 had 50 to 68% steal time throughout, and their validators fell behind in every run.

| Each validator | p99 at 8,000/s; 14,000/s, in s | At 20,000/s: completed; p99; interval | CPU time for each transfer |
| --- | --- | --- | --- |
| 4 threads | 1.58; 1.47 | 15,400/s; 6.9 s; 267 ms | 39.5 µs |
| 1 thread | 0.93; 1.80 | 13,600/s; 11.3 s; 289 ms | 37.7 µs |
| 1 thread on one core | 1.01; 1.54 | 17,800/s; 2.7 s; 307 ms | 34.2 µs |
| **2 threads** | 1.00; 1.59 | 18,400/s; 2.1 s; 292 ms | 34.0 µs |
| 2 threads on two cores | 0.95; 1.69 | 12,700/s; 6.5 s; 604 ms | 39.3 µs |

The rows differ by less than the hosts' load varied, so my guess that pinning would free the idle third is not confirmed. The option to pin (commit a1e6ef5c) is removed.
The lab now gives a validator with one core two threads, as Go does in a container of that size. In the two rows with a p99 of 7 and 11 s, rounds kept their pace and only the largest firm waited, at its gateway.

## The second question

2. **What did the first changes gain on these hosts, and where does the kernel's time go?** Writes to the page cache cost 13 times what they do locally. Runs of 8 s at 8,000/s and 22 s at 20,000/s, alternating with 1e819df6, and one system-wide profile.

One run each, in the order of the rows after the first, which was third. All validators had two threads.

| Commit | p99 at 8,000/s | At 20,000/s: completed; typical; p99; interval | CPU time for each transfer; in the kernel |
| --- | --- | --- | --- |
| 1e819df6 | 0.85 s | 17,900/s; 1.89 s; 6.7 s; 309 ms | 32.2 µs; 16.5% of a core |
| 31f25077 | 0.84 s | 19,600/s; 0.80 s; 3.6 s; 250 ms | 25.6 µs; 12.5% |
| The same, and the client has all of its firm's validators | 0.90 s | 19,600/s; 0.75 s; 2.1 s; 252 ms | 26.9 µs; 12.4% |
| 31f25077 with a timer slack of 2 ms instead of 0.5 | 0.90 s | 19,600/s; 0.68 s; 1.4 s; 251 ms | 24.8 µs; 10.8% |

A completed rate of 19,600/s is the whole load, less what was in flight at the end. The tail is in the seconds after the step, and at gateways on hosts with 30 to 50% steal time.

## The third question

3. **Did the changes from 758da0b9 to 0db82bcd make an overload worse?** The later commit collapsed at full size, on worse hosts, and it lowers the capacity less under congestion.
   Three alternating runs of each on the same 24 hosts, at 30,000/s for 20 s.

| Commit | Certified during the load, a second | p99, in s | Mean interval, in ms |
| --- | --- | --- | --- |
| 758da0b9 | 24,400; 26,000; 24,100 | 17.3; 16.6; 19.1 | 350; 476; 754 |
| 0db82bcd | 25,100; 25,400; 24,000 | 14.0; 18.0; 13.5 | 1,033; 566; 619 |

The rates do not differ, and every transfer was resolved. The later commit's rounds were longer in two of three pairs. These hosts had 3 to 5% steal time, and their limit among 192 validators is about 25,000/s.
So nothing here blames those changes for the collapse at full size, but work that grows with the validator count is not covered.

## The fourth question

4. **Which rule makes a saturated site suspect its own members, and so receive two to four copies, and does a longer limit or one worker end that?** One host has no tunnel, which makes the copies costly.
   Alternating runs at 24,000/s on 24 hosts, with the list intervals of 2,000 validators.

[sites.md](../decisions/sites.md#saturated-sites) has the results. One worker instead of two carried 17,300/s and 19,700/s, against 20,400/s and 18,700/s, and was not kept.

## The fifth question

5. **What do the last changes to sites, batches, drains, catch-up and huge pages gain on hosts with tunnels and costly new pages?** Alternating runs with 7cce1f5b on 24 hosts, of `national-2000`, `halt-2000` and `instant-jitter-2000` with 192 validators.

| 192 validators | 7cce1f5b | 5aa0046f |
| --- | --- | --- |
| 21,000/s for 29 s: p50; p99, in s | 2.05, 1.09; 20.1, 5.0 | 0.89, 0.81; **1.69, 1.91** |
| The same: cores; runs that left validators behind | 0.63, 0.63; both | 0.59, 0.58; neither |
| The halt of 15 s: drain; gap, in s | 26.3, 16.1; 2.8, 2.8 | 15.0, 18.3; 4.0, 2.9 |
| The same: cores | 0.22, 0.22 | 0.20, 0.20 |
| Jitter: p99, in s | 2.02 | 2.14 |

The later binary also sent each relay its shard twice under jitter. These runs show the changes only together.

## The sixth question

6. **Is the largest firm's wait that of its gateways, which share a saturated host with eight validators and the load generator?** At full size, one of them fell behind for good, and the other accepted a tenth of its firm's load.
   Alternating runs of 200 validators on 24 hosts, with and without `--prioritize-gateways`.

These hosts had 8 to 23% steal time at the median, and about 40% at the 90th percentile, so none carried the 22,500/s. Three of the six runs failed, because I had left too little time between them.

| 204 validators, in the order of the runs | Certified each second | Unresolved, all of the largest firm | Validators behind |
| --- | --- | --- | --- |
| Equal weights | 16,700; 17,500 | 75,706; 18,982 | Some, in both |
| `--prioritize-gateways` | 18,600 | 0, with a p99 of 15 s | None |

One run proves little. The flag stays, because a real firm's gateway does not share its cores with eight other validators.

## The seventh question

7. **Does a refused transfer's return to the front of the client's queue shorten the largest firm's tail in an overload?** One host cannot overload validators while the clients keep their own cores. Alternating runs at 24,000/s on 24 hosts.

| 192 validators at 24,000/s for 29 s | 200b74a5 | 2bd19f2f |
| --- | --- | --- |
| p50, in s | 2.5, 1.0, 1.6 | 1.8, 1.1, 1.1 |
| p99, in s | 6.3, 2.2, 4.4 | 8.0, 2.6, 3.4 |

Every run carried the load, with no violation, so none was the lasting overload of the question. The runs of one commit differ by more than the commits do. Steal time was 4 to 8% on the median host.
