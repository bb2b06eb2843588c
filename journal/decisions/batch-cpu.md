# The CPU time of a batch among 2,000 validators

## Problem

`national-2000` saturates its hosts at about 17,000 transfers/s. In the profiles of four ordinary validators, signatures were 17% of the CPU time, SHA-256 7%, and allocation and copies about 10%.

**Method.** Two labs of five validators, one with the change, ran at once on four cores of a busy host, at 5,000 transfers/s each. The figure is the sum of each lab's validators' CPU time over 26 s.

## Changes

| Change | Own gain |
| --- | --- |
| The first GiB of the heap requests transparent huge pages | 2.9, 0.9 and 2.5% of all CPU time, and a fifteenth of the page faults. A prototype gained 2.2 and 4.8%. The resident memory rose by about 4% |
| A shard that finds the core busy is copied into reused memory | 180 ns and no allocation instead of 880 ns and four: medians of three alternating runs of `BenchmarkInbox`. The copies were 0.4% of those profiles |
| The lab samples allocations only in profiled validators, because the product samples none | Sampling was 0.4% of those profiles. The gain was not measured by itself, and exists only in the lab |

**Huge pages.** With `transparent_hugepage/enabled` at `madvise`, Go's heap gets none. The runtime maps each 4 MiB of growth anew, which discards any advice given before, so the validator grows the heap once, without touching it.
At `always` nothing changes, and `never` turns it off. The gain among 2,000 validators was not measured.
That growth was fatal under `ulimit -v 2500000` or `ulimit -d 800000`, so a trial mapping precedes it. An idle validator has 1 GiB more address space, and 3 MB more resident memory. No run had a limited cgroup or strict overcommit.

## Not kept

| Option | Result |
| --- | --- |
| Profile-guided optimization with those four profiles | 8 and 12% **more** CPU time. A signature's check then made five more allocations |
| The same without the frames of `crypto/` | 1% less in one run, which does not pay for a profile that ages and a second compilation of every package |
| `GOGC=200` | 1.8 and 1.0% less, for a fifth more resident memory. On the test hosts, the first touch of that memory would cost about as much as a minute's gain |
| `ParseBatch` decodes into a reused list, and copies it at its exact length | 3 to 26% fewer allocated bytes for 4 to 256 transactions, and no gain in time in three alternating runs |

## What stands in the way

**Signatures.** By the allocation profiles, a call has about 540 of them, and summing the buckets is 31% of the library's multiplication. The library widens its window at 500 and 800 terms, so by count a signature costs 26 to 32 point additions
in any call of 450 to 1,200. `BenchmarkVerifyBatch` took 5.5, 4.3 and 3.8 µs for 512, 1,024 and 2,048, in the better of two runs. Calls twice as large would save 1 to 3% of all CPU time, and double the wait for a verification. Not built.
The coefficients already spread over all 252 bits, so no column is idle. A large gain needs a library that multiplies with AVX-512 IFMA.

**SHA-256.** Shards and the payload's digest are 0.5% of the CPU time. The three passes over a transaction are its signing digest, its content hash and its batch's hash, which clients' signatures, receipts and stored blocks fix.

**A batch's own memory** takes 1.8% to allocate, clear and fill. Reusing it needs a reference count across the ledger, the feeds and repairs.
