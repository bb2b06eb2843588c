# The CPU time after a batch is decoded

## Problem

`national-2000` is bound by CPU time, with a target of 20 µs for each transfer. At 1e819df6, an ordinary one of four validators took 22 µs at 20,000/s on one host, and 39 µs at 12,400/s among 192 on 24 hosts.

| Stage, on one host | µs | Limit, and how it is counted |
| --- | --- | --- |
| Signatures | 6.9 | 4: 15 point additions of the library, SHA-512 and the hint's check |
| SHA-256, with the shards' | 3.9 | 2.4, which the formats fix |
| Lookups of IDs and balances | 0.7; 5.5 on average while 200 million accounts are filled | A read of 0.9 µs for each stored key |
| Allocation and copies | 1.5 | 0.4: only the batch, of 4.3 kB |
| File writes | 0.45; 2.7 on the 24 hosts | 0.1 with direct I/O |
| Execution; the index's flush; states | About 1.2; 0.9; 0.65 | Each within twice its hashes and copies |

**The target is not reached.** The first three changes below saved 3.9% together: the sum of four runs at 15,000/s, in each of which an old and a new validator ran side by side and then changed roles. Separate runs on that shared host varied by a quarter.
With the other changes of that day, the 192 validators took 26 µs at 20,000/s, and 2,000 took 38 µs at 13,800/s.

## Changes

| Change | Own gain | Method |
| --- | --- | --- |
| Sparse coefficients, sums from machine words, and one list of signatures | 8.6% of the signatures' time, with the hint's check that was dropped | Those four runs |
| The log leaves the page cache behind its last 32 MiB | A page of the log took 7.4 µs instead of 17. No gain on one host, where it takes 1.3 | Profiles of ordinary validators on 24 hosts, in different runs |
| Tables and lists have their final size, and a flush sorts balances without a hash table | A fifth of the allocator's time, which is 0.25 µs | Those four runs |
| A coefficient's digits take 3 random words instead of 18 | 325 ns became 200 | One pair of benchmarks |
| The gather interval is three times the last validations' duration, from 25 to 60 ms, for up to 1 MiB | Signatures were 21, 21 and 23% of the CPU time instead of 23, 23 and 24 | 8 validators on 4 cores at 14,000/s. At 8,000/s the p99 was 756 to 762 ms instead of 746 to 755 |
| The first 12 chunks of parallel work do not yield, and the commit of a parent does not repeat its child's execution | On saturated cores, executions took 10 to 16% of the time instead of 17%. No gain in transfers' latency could be shown | 6 validators on 4 cores at 27,000 to 29,000/s, with 500 ms rounds; the four and the two runs with about 130% of run-queue time |
| The first scrub of balances starts after 1 to 5 minutes | It was 1.7% of the profiles of `national-2000`, at every validator in the same second | It only moves the work |

**Sparse coefficients.** A batch's check needs only that each coefficient is uniform over 2^128 different scalars. The library adds a point once for each nonzero digit, and sums its buckets over all 253 bits anyway.
So a coefficient has 18, 16 or 15 positive digits at random positions, instead of 22, 19 or 17 of either sign. The sets have 2^128.4, 2^128.8 and 2^133.2 elements. Positions that signatures share would be cheaper to draw, and leave only 90 bits.

**The page cache.** On those virtual machines, the time is in the kernel's first write to a new page. Evicted pages are reused, but other files and the heap also take them. The cost is a disk read for a feed, statement or catch-up
that is over 32 MiB behind, which is 3 s at 20,000/s. That cost was not measured.

**Execution among 2,000 validators** took 110 ms of a 600 ms round, for 21 ms of CPU time. With two threads that both verify signatures, each yield waits for a time slice of 10 ms.

## Not kept

| Option | Result |
| --- | --- |
| One thread is never given validations | Executions took 8 to 15% of the time, but the median transfer 1.1 to 4.9 s against 0.9 to 1.7, with longer waits for batches |
| The hint's check with our own curve equation | 0.07 µs in six alternating runs, which does not justify leaving the library's check |
| Transparent huge pages for the heap | A tenth of the page faults, and 3% less CPU time in two runs side by side. Go has no setting for it; the host's `transparent_hugepage/enabled` has |
| Direct I/O for the log | 0.38 µs a page instead of 1.3, in a test program. Not built: feeds would read each new transfer from the disk, or need a cache of our own |
| One pass of SHA-256 over a reference, instead of three | 0.7 µs by counting blocks, for a new transaction format in every client. Not built |
| No sortition proofs in catch-up | 7% of a late validator's time. Not built: it would store certificates that it has not checked |

## The join to 200 million accounts

`BenchmarkLargeStateJoin` with both validators and the load on 4 vCPUs took 56.9, 58.1 and 59.5 s at 225b9057, and 57.5 s at 1e819df6. So the gain over 99 s is not from these changes. The earlier wait of 11 s before the download did not recur.
The keys took about 17 s, the balances 13, the later changes and the merge 17, and catch-up 5 to 9. In the first run, the serving validator's p99 was 48 s, against 0.7 s in the others. The cause is not known.
