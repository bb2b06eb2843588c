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
