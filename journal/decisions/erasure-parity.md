# Erasure parity against pull repair

## Problem

A shard takes two hops, and each can lose or delay it. A receiver can wait for parity that was sent in
advance, or pull what it lacks. Parity costs received bytes, whose budget is 1.6 per payload byte on the
plain WAN and 2.0 with 300 ms of jitter. A pull costs a timeout and a round trip.

The fixed cost comes first. A 1,216-byte shard travels with 86 bytes of header and signature, 112 of Merkle
proof and 25 of transport framing: a factor of 1.18. Full 32-byte tree nodes would leave 1,088 bytes for
the shard, a factor of 1.29 (derived).

## Options

All rows are in-process measurements in virtual time (`TestMeasureSpread`), so they exclude CPU time: 64
validators, five regions 5 to 80 ms apart, 2,000 transactions/s of 1,000 bytes, 6 s after a 4 s warm-up,
one run each. Latency is from submission until a validator holds the batch.

| Parity | WAN p50 / p99 (ms) | WAN bytes | Jitter p50 / p99 (ms) | Jitter bytes | Jitter repairs/s per validator |
| --- | --- | --- | --- | --- | --- |
| One shard, then pull | 227 / 295 | 1.235 | 953 / 2,212 | 1.257 | 11.04 |
| Fixed 20% | 219 / 285 | 1.464 | 669 / 861 | 1.455 | 0 |
| Fixed 60% | 209 / 276 | 1.954 | 576 / 763 | 1.934 | 0 |
| Adaptive, 12% to 42% | 221 / 287 | 1.374 | 603 / 799 | 1.750 | 0 |

Pull repair is nearly free on the WAN and loses 1.4 s of p99 under jitter: with 2% loss over two hops, most
batches need a pull, and a receiver cannot tell a lost shard from a late one for 600 ms. No fixed parity
fits both budgets. On the WAN, 60% gains 11 ms over the adaptive value; under jitter, 60% gains 98 ms over 20%.

## Choice

Adaptive parity, with pull repair behind it. The pull-only variant and the fixed ratios are in commit
029e70a (`DOVETAIL_PARITY_SURPLUS`), and 7e9bed4 removes them.

## What failed

Parity first followed the time from the first to the last shard. That gave 1.37 bytes in virtual time, and
1.60 with real processes on a busy host (`wan-64.json`, 30 s). The likely cause is that one descheduled relay
stretches that time. Parity now follows the interquartile range, from 10% to 52%. The next real runs, which
also had a quieter host, gave 1.36 bytes on `wan-64.json` (30 s) and 1.89 on `jitter-64.json` (24 s).

Dividing the shard count by the delivery ratio is right for dead relays and wrong for congestion; see
[data-plane-congestion.md](data-plane-congestion.md).
