# A connector keeps the ledger's head in a cache

**Problem.** Paying needed three values from outside the request: the time, from the connector's clock, and the round interval and protocol version, from a `--node`. A
[wrong clock](../bugs/field-connector-clock-rejects-instant-payments.md) gave final rejections, and a [frozen validator](../bugs/instant-fallback-bulk-request-stalls.md) stopped payments that the fallbacks could carry.

**Choice.** Package `ledgerhead` reads a `--node`'s status every 2 s. A block's timestamp plus the monotonic time since the validator applied it is a lower bound of the time, and the greatest recent one lacks only a commit's latency.
A wall clock that leads it by at most a round and 2 s supplies that part, so a correct clock gives the deadlines of release 0.5. It may lead by more before the connector has seen a second block, and as far as the validator's `stale_ms` confirms.
A message's start needs a certified timestamp, or else both the latest block's age and the wall clock.
The estimate decides only what is signed. A final `TM01` still needs a block.

| Other option | Why not |
| --- | --- |
| The head's timestamp alone | It is up to a round old, and stands still in a halt, after which every new reservation would be expired |
| Only the latest status, with `stale_ms` as its age | The first version. It [paid early](../bugs/edit-validator-clock-pays-message-early.md) and [shortened deadlines](../bugs/edit-halt-shortens-later-instant-payments.md) |
| A status read for each payment | A round trip for each, and none while the validator is frozen |
| Fail `/readyz` if the clocks differ | Stops plain payments, which need no clock |
| The time of a fallback | Unverified. Another firm could shorten every payee's time |

**Limit.** While no `--node` answers, the estimate drifts with the monotonic clock, and a changed round interval is not seen.

**Speed.** `BenchmarkConnector` at 15% of its rates, with the connector on one core, three alternating runs: a JSON payment took 165 to 188 µs of CPU time before the connector's fixes of release 0.6, and 172 to 187 after;
a pacs.008 took 947 to 1,093 µs before, and 919 to 1,012 after. The full rates were not run.
