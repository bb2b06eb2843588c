# The forward deadline stays as it is under a high load

**Problem.** One run of `national-2000` counted 61,000 `retried` and 107,000 `forwarded` transactions, which suggested that forward deadlines expired falsely and made copies.
But `retried` also counts the submissions of a failed, omitted or evicted batch.

**Real run.** Eight validators kept their metrics. Five of them counted 37,190 retries, 61% of the total, and 25 forwards. So at least those retries were not forward timeouts.
One validator had 30,376. Its retries rose with its evictions: by 17,677 with 74 batches, by 8,150 with 41, and by 1,561 with 8. The source of the other 24,000 is unknown.

**Simulator.** `TestStudyNational` at 0ba9c642, with a temporary log line at each requeue. Each run offers about 320,000 transfers.

| Requeues in seeds 1, 2 and 3 | `busy` | `overloaded` |
| --- | --- | --- |
| Forward timeout | 68, 104, 57 | 1,610, 1,003, 544 |
| Evicted batch | 0 | 1,300, 692, 24,623 |
| Failed or omitted batch that is still held | 0 | 0 |

**Interpretation, by reading the code.** The validator's own batch is evicted within a minute only if it has no new transfer, so other batches have already delivered its transfers.
Its submissions return to the queue, and `canTakePosition` drops them before the next batch is built. Such a retry is the result of a copy, and causes no further one.
The clients' [hedges](hedges-on-a-slow-ledger.md) are the probable source of those copies. The metrics do not show why, or whose, batches were evicted.

| Not kept | Why |
| --- | --- |
| A forward deadline from observed delays | Not built. Forward timeouts affect at most 0.5% of the simulated transfers, and the deadline already follows the spread |
| A delivery timeout of at least three spreads, up to 4 s | The same requeue counts and latencies in all six runs |

**Open.** `retried` needs a label for the cause before a real run can attribute all of it.
