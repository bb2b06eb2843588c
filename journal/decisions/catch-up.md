# Downloading missed blocks

**Problem.** A wiped validator must download 10 MB/s over 160 ms round trips with random loss, from peers of which
70% may be dead or faulty, and can verify a block only after applying those before it.

**First design.** Blocks and their batches are downloaded ahead, unverified and within a memory bound. Each object comes
whole from one peer, so a false one identifies its sender; parallelism comes from many objects. Striping one
object over peers was not built: batches are at most 256 KiB, and a bad stripe would identify nobody. Halving a
window on any loss was not built either, because links lose 1% when idle. The concurrency falls only above 12% loss.

**Measurement.** `go test ./internal/validator/catchup -run CatchUpRate -v`: 25 blocks of 100 batches of 40 kB from 19 peers,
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

## The deterministic core

**Problem.** The first design backed off only above 12% loss, so it filled every queue. Each validator of a firm fetched the
whole history over the firm's link. Pulls of pending batches had no window at all: one run at 1,000 validators had 2.4 million of
them and 8 million refusals. The server stopped at 16 MiB/s, and no simulator could run any of it.

**Measurement.** `go test ./internal/validator/catchup -v -run 'Gains|LinkOnce' -seeds 8` runs Cores on modelled links with 200 ms tail-drop
queues. The payload is 2 MB/s and keeps growing; the lag is 40 s unless stated. "Wait" is that of other traffic on the link.

| Case | Caught up, s | Copies over the link | Wait: median, worst p99, ms | Drops |
| --- | --- | --- | --- | --- |
| 1 Gbit/s | 1.9 to 2.0 | 1.00 | 0, 56 | 0 |
| 200 Mbit/s, half of it used | 7.8 to 8.3 | 0.99 | 17 to 21, 71 | 0 |
| A link of 1.25 times the payload rate; lag 12 s | 40 to 44 | 0.97 | 20 to 22, 84 | 0; 3 in one of 12 seeds |
| 50 MB/s of payload on 1 Gbit/s; lag 6 s | 7.8 to 9.6 | 0.95 | 4 to 7, 108 | 0 |
| 20% loss | 9 to 19 | 1.02 | 0, 0 | 0 |
| 300 ms of jitter, 200 Mbit/s | 12 to 16 | 1.00 | 0, 200 | up to 1,900 |
| The same, in order | 14 to 21 | 1.00 | 0, 199 | up to 10,400, about a tenth |
| Eight siblings restart behind 240 Mbit/s | 4.1 to 4.9 | 1.04 | 3 to 12, 99 | 0 |
| The same, with 180 Mbit/s of other traffic | 19 to 24 | 1.05 | 20 to 40, 109 | 0 |

Copies below 1 arise because the run ends one block before the head. In `TestCatchUpRate` above, the new core carries 22 MB/s on the
WAN, against 27 to 31, because its window starts smaller; 20 with 14 peers dead; 5.8 to 7.8 under jitter; and 2.4 on the 20 Mbit/s
link, with 1.03 bytes sent per payload byte instead of 1.3.

**Congestion control: what failed.**

| Attempt | Result |
| --- | --- |
| The lower quartile of round trips, over each peer's minimum | Jitter read as a queue. Under in-order jitter the window fell to its minimum, and the validator never caught up |
| The median, less two standard errors | Still no gain there. In-order jitter becomes delay as the rate rises, exactly as a queue does |
| Taking the delay as the path's own once halving the window leaves it | Eight siblings each took the others' queue for the path, and kept it at 130 to 165 ms. It now takes an eighth of the window |
| Tolerating 1, 3 or 4 times the jitter on in-order paths | With three peers, the validator failed to catch up in 60 s in at least half of the seeds. Eight times the jitter above 20 ms passed all 12 |
| Lengthening the timeout after every unanswered request | 1.2 MB/s at 20% loss. Now only a peer that answers nothing counts as silent |
| Loss samples of 512 chunks | Requests that lose a chunk end late, so the tail of a burst read as congestion: 4.4 MB/s in one run of five. A sample now spans a window |
| Pacing at one window in a round trip, not 1.5 | About as many drops under jitter, and 23 to 28 s on the busy shared link |

Under 300 ms of jitter the queue still fills briefly, when an applied block frees the buffer. That is a known miss: the choice was
between that and a validator that does not gain.

**One copy for a firm.** Asking siblings first does nothing when all of them restart. An elected downloader would put the whole
rate on one validator and need a failover. Instead, each batch's hash selects a live sibling, which downloads it on request,
whatever its own height. A deferral frees the requester's window, so the wait is not mistaken for a queue. When a slow sibling was left
out after 1 s of idleness, the busy link carried up to 1.25 copies; with 2 s it carries 1.05, and a firm whose only holder
has an 8 Mbit/s link catches up in 10 to 17 s instead of 8 to 13.

A review found that a sibling which advertised history and lacked it used up the refusal budget, and catch-up never ended. A
sibling over its own budget is now skipped.

`site-restart-48.json` with real processes and the earlier data plane (e37a5c1, one run, host 68% busy) had a `catch_up_ms` of 23.6 s,
against 76.9 s in data-plane-baseline.md, and no drop on any firm's link. After the restart, two seconds had a p99 over 4 s: 4.3 and 4.1.

**Refusals.** With one budget for all pending batches, a proposal of 1,024 nonexistent ones delayed ten real ones by 19 s. Budgets and
turns are now kept for each first hint: the real ones take 0.3 s, and the false ones cause 1,500 to 1,800 requests in 30 s.
