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

## Overload

Each run offered 500,000/s (`capacity-4-files`) or 200,000/s (`capacity-4`) for 15 s, after 12 s at 4,000/s, on a quiet guest. "Applied" is the ledger's count
in those 15 s. It moves by 35,000/s when the seventh block falls just inside or outside them, and guests differ by more than that. At the nominal 250,000/s it
is 234,000/s. Runs that only compared variants stopped after the load, without the checker. Switches in one build selected the variants.

I suspected the refusals. The metrics showed two other causes first:

1. **A split committee.** A block of 500,000 takes 0.3 to 0.6 s to build, and as long to validate. All four committee steps have started by then, so each
   validator voted in all of them at once, for its own block. Period 0 failed, the round took 4 to 6 s, and the next block was full, which repeated it.
2. **A full inbox.** The pool's 4,096 messages last 50 ms at 1 Gbit/s. Each validator dropped 8,000 to 20,000, while the sockets dropped 22 and the links none.
   Senders read that as loss, and lowered the rate. No counter showed it.

| Change | Without | With | Method |
| --- | --- | --- | --- |
| 11. The last committee step waits for the validation of better proposals | Of 200 rounds after a step to 500 ms of execution, 29 need a second period; at 800 ms, 35; at 1.2 s, 38 | 0, 1 and 15 | Simulator, 4 validators. With 16: 9, 8 and 42 against 1, 0 and 31 |
| | A second period in 8 of 16 runs | In 1 of 38, which lacked change 12 | All real runs, warm-ups included |
| 12. The inbox grows to 32,768 messages | 121,000/s applied; 33,000 shards reassigned | 196,000/s; 1,500 | One run each, with change 11. The first also lost a period |
| 13. Parallel work yields between chunks | 196,000/s; 1,500 reassigned | 205,000/s; 600 | One run each; inside the noise |
| 14. A waiting request is refused unread at the limit of waiters; equal refusals are not listed | 205,000/s | 172,000 and 201,000/s | No gain shown. It stays because that refusal followed the signature check |
| 15. The client encodes a body while it is sent | The lab has 6.2 to 7.3 GiB | 4.2 to 4.5 GiB, and the same rate | Two runs against three, not alternated |
| 16. The change record's buffer is sized in advance | 7% of allocated bytes | | Not measured by itself |
| All, single signatures | 92,000, 80,000 and 89,000/s applied | 116,000, 102,000 and 117,000/s | Alternated |
| All, shared signatures | 184,000, 178,000 and 134,000/s; two runs with a gap of 5 s or more | 203,000, 175,000 and 166,000/s; longest round 2.6 s | Alternated. The rates overlap |

These did not pay, and are not in the code:

- **A higher limit on held batches,** or counting recent blocks in its unit. The block sizes alternate less, but the rate stays at 202,000 to 206,000/s.
- **70% of heap growth in place of 30%.** The collector falls from 9 s to 4.5 s of a validator's 75 CPU-seconds, for 1 GiB more. 206,000 to 233,000/s against 212,000.
  With 2 GiB of headroom: 205,000, 215,000 and 252,000/s.
- **No second validation while the first is no slower than the local build.** 32 executions in place of 40, and the same rate.
- **`Prefer: results` on the basic client's retries after a timeout.** Clients get 5 to 25% fewer outcomes than the ledger applies. I guessed that the cause was retries
  of certified transfers that are refused unread, but the gap stayed at 13 to 24%. On that guest, which was slower, the runs completed 126,000 to 151,000/s and
  76,000 and 89,000/s, and one round took 3.4 s.

## What is left

- **Overload still lowers the rate with shared signatures.** Full blocks hold 200,000 to 290,000 transfers a second, by guest, while 28 of the 32 vCPUs are busy.
  In a shared profile, HTTP and the API take 30% of a validator's time, and no function under them more than 5%. The clients' outcomes lag the ledger. The suspect is
  that a refused transfer waits up to 3 s in another validator's deferral queue, and then passes the basic client's timeout.
- **`capacity-4` needs 3.5 cores.** Shortened runs showed 2.9 to 3.0, which I first took for a pass, but a larger part of their mean is the low first phase.
- **The CPU time at 4,000/s has not changed:** 1.00 times that of ec07d0b, and 0.69 with 16 to a signature. In a profile with 16 (shared, elected batchers), system
  calls took 18%, wake-ups 8%, a batch's arrival in the ledger 12%, and signatures 6%. No change here addressed the first two.
