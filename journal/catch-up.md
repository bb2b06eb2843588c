# Downloading missed blocks

**Problem.** A wiped validator must download 10 MB/s over 160 ms round trips with random loss, from peers of which
70% may be dead or faulty, and can verify a block only after applying those before it.

**Design.** Blocks and their batches are downloaded ahead, unverified and within a memory bound. Each object comes
whole from one peer, so a false one identifies its sender; parallelism comes from many objects. Striping one
object over peers was not built: batches are at most 256 KiB, and a bad stripe would identify nobody. Halving a
window on any loss was not built either, because links lose 1% when idle. The concurrency falls only above 12% loss.

**Measurement.** `go test ./internal/catchup -run CatchUpRate -v`: 25 blocks of 100 batches of 40 kB from 19 peers,
through the real transport on the in-memory network. Time is virtual, so the figures include slow start and omit
CPU and disk. Ranges are over 6 to 8 runs.

| Network, 80 ms each way | MB/s | Bytes sent per payload byte | Busiest peer's share |
| --- | --- | --- | --- |
| 10 ms jitter, 0.1% loss | 27–31 | 1.04 | 6% |
| The same, 14 peers dead, silent peer avoided for 1 s | 9.6–12 | 1.03 | 20–23% |
| The same, 14 peers dead, **avoided until it answers a ping** | 16–24 | 1.04 | 23–30% |
| 300 ms jitter, 1% loss | 6.1–6.7 | 1.06 | 7% |
| 20 Mbit/s link (2.5 MB/s) | 2.2–2.3 | 1.26–1.31 | 10% |

With 300 ms of jitter the rate is under 10 MB/s, though three times the peak load. The probable limit is the
32 MiB buffer, since a block waits for the slowest of its 100 batches; a larger one was not tried, because
validators on a shared host have 90 MiB each.

One 40 kB fetch takes a mean of 23 ms at a 10 ms round trip and 770 ms at 160 ms plus 300 ms of jitter each way,
with 1% loss, for 1.03 and 1.06 received bytes per object byte.

With real processes (the lab, 12 validators on `wan-64.json`'s links at 4,000 transfers/s, host at 99% CPU, one
run), a wiped validator applied 23 blocks with about 156,000 transfers in 3.9 s from its start: 40,000 transfers/s.
The p99 during the fault was 2.63 s, against 2.70 s for the whole run.

With 24 validators on an otherwise light host (fd9e072, one run), a validator that was wiped after 100 s of that load
applied 55 blocks with about 400,000 transfers in 3.5 s: 115,000 transfers/s. The p99 of each second's transfers was at
most 2.36 s in the six seconds from the wipe, and at most 2.48 s in the twenty before it.

**What failed.**

- A peer that claimed a huge height and served forged blocks with 1,024 false batch hashes caused 2,612 requests
  a minute on an idle validator. Batches of unverified blocks are now fetched only after a block has been applied
  in the same catch-up.
- Ending a download after three unanswered requests restarted large objects from zero under 10% loss, and a 4 MiB
  object did not finish in a minute. A download that has a chunk now gets six, and objects are limited to 1 MiB.
