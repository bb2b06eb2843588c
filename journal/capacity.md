# From 83,000 to 250,000 transfers a second

## Problem

Commit ec07d0b completed 78,000 of `capacity-4`'s 100,000 transfers/s, and 83,000 of `capacity-4-files`' 250,000, with most cores idle.

## Method

"Quiet" runs had a 32-vCPU EPYC guest to themselves, and alternated the two builds three times. "Shared" runs had a load average of 15 to 55
from other work, so only their ratios mean anything. The first quiet run on a fresh guest is always the worst: its memory has never been
touched, and `memclr` and `memmove` then lead the profile.

```sh
GOMAXPROCS=8 go test ./internal/validator/ledger -run '^$' -bench Round -benchtime 7x -block-transfers 500000 -transaction-transfers 50 -accounts 10000000 -reads=false
GOMAXPROCS=8 go test ./internal/validator/api -run '^$' -bench 'SubmitAndWait/request=3x50' -benchtime 5x
```

## The load generator was a limit

It signed 16,000 transactions ahead. At 100,000/s that took 2.5 of its 4.9 cores, and its p99 send delay was 14.7 s (shared). It now signs up to 90 s
ahead, on a quarter of the cores, and sizes its buffers. It then used 1.8 cores with a delay of 0.2 s (shared, with the new data plane, which refuses less).
Reusing one nonce would have made a signature nearly free, but is curve arithmetic of our own. The checker was no limit.

## Changes

| Change | Before | After | Method |
| --- | --- | --- | --- |
| 1. Waiting requests look up an index of each block, on all cores; pooled bodies; a direct encoder for settled lines | 126 ms from a commit of 120,000 transfers to the last answer | 84 ms | Shared, medians of three; with the client's decoding |
| 2. Plain transfers are planned, and their rows written, on all cores | 279 ms to execute 500,000 | 210 ms, with 8% more CPU time | Quiet |
| 3. The scratch memory stays with the executor. A `sync.Pool` lost it at every second collection | 210 ms | 160 to 190 ms | Shared, not alternated |
| 4. ID claims and balance changes overlap, on two goroutines | 161, 189 and 233 ms | 130, 187 and 132 ms | Shared |
| 5. A block's small batches share writes | 12.4 ms for the prepare vote of 1,000 batches; 8.5 µs a transfer | 6.6 ms; 7.5 µs | Shared, medians of three |
| 6. No built-in map for each transfer under the pool's lock | Map probes take 2.3 to 2.5 s of a profile of 16 s | 1.1 to 1.4 s | Quiet; the worst second's p99 stays inside the noise |
| 7. One worker gathers batches for up to 10 ms, and verifies four together | 13.2 µs a signature in 256 | 12.8 µs in 1,024, and 10.0 in 2,048 | Shared; `validator-cpu.md` has 9.3 and 7.1 µs. Not measured in a run by itself |
| 8. A request's IDs are looked up together, and so are those of a batch being built | | | Not measured by itself |
| 9. A submission drops its own copy once it is batched; a large heap gets 512 MiB of headroom; less is kept after a block | 3.8 to 4.3 GiB | 2.4, 2.5 and 3.5 GiB | Quiet; the three together, not alternated |
| 10. Senders pause at 160 MiB of uncertified batches, not 64 | The first block holds at most 286,000; the worst second's p99 is 3.2, 3.7 and 12.5 s; 80,000 refusals or more | 313,000 to 432,000; 3.1, 3.1 and 3.2 s; none; 2.0 to 2.2 GiB | Quiet |

Execution gave the same state hash after each change. The first quiet run of the whole came after changes 1 to 5 and the shared window, and
already carried 250,000/s, so the part of each in that rate is unknown.

## What did not pay

- **Huge pages.** A lookup that was meant as a prefetch cost 39 ns, which suggested TLB misses. With `MADV_HUGEPAGE` on the whole heap, execution took 250 and
  235 ms against 293 and 242, and the CPU time did not change.
- **Verifying several requests together** was not built. It would save about 4 µs a transfer at the ingress validator, but one bad signature would then
  cost every request in the group a second check.
- **A smaller record for each waiting transfer** was not built: 80 bytes of about 1,500.

## What is left

- **Overload still lowers the rate.** At 500,000/s, 7.5 million transfers got 29 to 35 million refusals, and one full block took 6.1 s. I have no profile of a quiet
  overload. The first suspect: the refusal before the body needs every firm of the caller to lack capacity, and the lab calls as the operator of all firms, so each
  refused transfer is decoded, looked up and answered on a line of its own. The second is the 45,000 to 76,000 reassigned shards.
- **`capacity-4` needs 3.5 cores.** Shortened runs showed 2.9 to 3.0, which I first took for a pass, but a larger part of their mean is the low first phase.
- **The CPU time at 4,000/s has not changed:** 1.00 times that of ec07d0b, and 0.69 with 16 to a signature. In a profile with 16 (shared, elected batchers), system
  calls took 18%, wake-ups 8%, a batch's arrival in the ledger 12%, and signatures 6%. No change here addressed the first two.
