# Batchers against batching at the ingress validator

## Problem

Forwarding a transaction to a batcher costs one hop. Batching it where it arrives saves that hop, but
splits the load among all ingress validators, so batches are small. Each batch costs a signature check, at
least one parity shard, a partly filled shard and 32 bytes of manifest.

## Options

In-process measurements in virtual time (`TestMeasureSpread`), so they exclude CPU time: 64 validators, each
firm submitting to its own, 2,000 transactions/s of 1,000 bytes, one run each. Latency is from submission
until a validator holds the batch. Parity was 12% to 42%.

| Design | WAN p50 / p99 (ms) | WAN bytes | Jitter p50 / p99 (ms) | Jitter bytes | Batches/s | Packets/s, WAN |
| --- | --- | --- | --- | --- | --- | --- |
| Rotating batchers, 50 ms wait | 221 / 287 | 1.374 | 603 / 799 | 1.750 | 20 | 1,936 |
| Every ingress, 50 ms wait | 147 / 209 | 1.924 | 439 / 598 | 2.041 | 625 | 3,144 |
| Every ingress, 150 ms wait | 216 / 309 | 1.580 | 517 / 675 | 1.822 | 307 | 2,441 |

Ingress batching is faster: by 78 ms of p99 on the WAN and 201 ms under jitter. But with a 50 ms wait it
breaks both byte budgets, and its 1,250 batches a block exceed the manifest limit of 1,024. With a 150 ms
wait it gains nothing on the WAN, and its manifest is still 20 kB (14 datagrams) against 1.3 kB. A batch of
3 to 7 transactions also loses most of the gain of batch verification. With 1,000 ingress validators, nearly
every transaction would be its own batch.

## Choice

Rotating batchers. An ingress validator batches for itself only if it fills about 48 KiB in the time that
forwarding takes. The other design is in commit 210bc3f (`DOVETAIL_INGRESS_BATCHING`), and e1243d2 removes it.

## What failed

- **Copies in one datagram.** A forward is sent two or three times, but the transport coalesced the copies,
  so they were lost together. Each loss made an ingress validator suspect its batcher for 30 s and move on or
  batch alone. `jitter-64.json` had 7,452 retries, 2.35 bytes per payload byte and a p99 of 7.5 s. The table
  above hid this, since two 1,000-byte copies do not fit one datagram. With copies 4 ms apart, and the
  congestion control that landed with them, a 24 s run had no retry, 1.89 bytes and a p99 of 3.87 s.
- **No hysteresis.** An ingress validator near the self-batching threshold alternated and filled no batch.
  At 32 validators that gave 53 batches/s and a p99 of 344 ms; with hysteresis, 32 and 290 ms. The second run
  used 4,000-byte transactions, so it is only a rough comparison.
- **One penalty for everything.** A validator that sent one bad forward was ignored on every route for 30 s,
  but only by the validator that saw it. Honest validators then held different batches, and the flooders'
  own clients were stranded. With 16 validators, the censored firm's p99 right after a flood was 20 s. With
  a 3 s penalty on the route of the offence, it was 5.5 s (a shorter scenario with the same seed).

## A batcher that dies with its substitutes

One run of `peak-failure-64` at 1129dce had a p99 of 4.6 s during the kill, against 4.0 s; a repeat had 2.8 s. The schedule
follows the genesis hash, so each run kills other candidates. In the bad run 12,503 transactions were retried and missed
two proposals, which fits a dead batcher followed by a dead substitute whose last heartbeat was still fresh. That run
kept no logs. After a timeout, ingress validators now prefer the candidates that they have heard since the failure.

| Longest time to spread, in virtual time | 1 dead candidate | 2 | 3 |
| --- | --- | --- | --- |
| Before, three runs | 0.75 to 0.95 s | 1.59 to 1.73 s | 1.79 to 1.87 s |
| After | at most 1.47 s in 288 runs of all three | | |

What remains is one timeout, which doubles while dead relays delay a broadcast.
