# A connector keeps the ledger's head in a cache

**Problem.** Paying needed three values from outside the request: the time, from the connector's clock, and the round interval and protocol version, from a `--node`. A
[wrong clock](../bugs/field-connector-clock-rejects-instant-payments.md) gave final rejections, and a [frozen validator](../bugs/instant-fallback-bulk-request-stalls.md) stopped payments that the fallbacks could carry.

**Choice.** Package `ledgerhead` reads a `--node`'s status every 2 s. The time is the head's timestamp, plus the age that the validator reports, plus the monotonic time since the read. That lacks only the latency of the commit.
A wall clock that leads it by at most a round and 2 s supplies that part, so a correct clock gives the deadlines of release 0.5. The check of a message's start never uses the wall clock.
The estimate decides only what is signed. A final `TM01` still needs a block.

| Other option | Why not |
| --- | --- |
| The head's timestamp alone | It is up to a round old, and stands still in a halt, after which every new reservation would be expired |
| A status read for each payment | A round trip for each, and none while the validator is frozen |
| Fail `/readyz` if the clocks differ | Stops plain payments, which need no clock |
| The time of a fallback | Unverified. Another firm could shorten every payee's time |

**Limit.** While no `--node` answers, the estimate drifts with the monotonic clock, and a changed round interval is not seen.
