# Hedges on a ledger that is slow at every validator

**Problem.** `national-2000` certified 20,000 transfers/s with a p50 of 3 s and 515 ms rounds. Every validator decodes, verifies and stores each copy of a transfer.
The counters of one run each, for about 640,000 offered transfers:

| Source | `ingress: gateway` | `firm` |
| --- | --- | --- |
| Accepted beyond the offered ones. Forwards are not counted, so these are the client's hedges and failovers | 135,000 | 296,000 |
| Returned to a batch queue after a forward's timeout or an omitted batch; not all become copies | 61,000 | 118,000 |
| Resent batches | 0 | 5 |

The budget did not bound the hedges. One was free if its target had delivered in the latest block, which on a slow ledger most validators have. The others had a credit of 20%.
The reports do not say which rule caused each hedge; the model below reproduced their amount.

**Rule.** A hedge is free if its source has failed, or if its target has just delivered a new transfer within 400 ms of the lowest latency. Mere delivery suffices only if the source has
missed a block and no outcome of the last 5 s shows a backlog. The credit is 2%, and the budget at most 8,192 transfers instead of 65,536.

**Measurement.** In `client/slow_ledger_test.go`, each validator's broadcast delay changes between 1 and 4 s every second, for 45,000 transfers in 30 s. The ranges are of 5 runs before and 30 after, in virtual time.

| Own validators, round | Repeated transfers, before | After | Of the last 22,500, before | After |
| --- | --- | --- | --- | --- |
| 2, 250 ms | 14,200 to 28,300 | 1,800 to 7,400 | 7,400 to 16,200 | 500 to 790 |
| 8, 250 ms | 12,800 to 28,600 | 2,700 to 7,800 | 6,400 to 14,800 | 320 to 700 |
| 2, 450 ms | 11,800 to 18,800 | 1,800 to 2,400 | 6,200 to 8,100 | 470 to 570 |
| 8, 1 s | 17,100 to 34,200 | 1,400 to 14,100 | 4,400 to 18,300 | 90 to 780 |

The worst latency was 4.5 to 5.5 s with both rules. At short rounds it stayed the same for a frozen, mute, lagging or cut-off validator. Beside two starved gateways it was 1.8 to 2.5 s before and 2.1 to 2.5 s after, in nine runs each.
No lab scenario was run with the rule.

| Rejected | Why |
| --- | --- |
| Only a fast target makes a hedge free | About 5% copies from the start, but repeated outages of a mute region took 10.5 s instead of under 7 |
| The exception for a missed block without the test for a backlog | 20 to 40% copies |
| Slow retries also show a backlog; the target must not have missed a block | No gain |
| A validator skips signatures that it verified in another pending batch | By reading: it needs a lookup under the pool's mutex, or a hash, for every transaction |

## What remains

- For up to 8 s after the ledger slows down, it can look like a mute validator: a hedge's target gets the credit for what the first validator delivered, so no outcome shows the backlog.
- A validator that lags by 875 ms or is silent counts as failed, and hedges from it are free. Saturated hosts often do.
- During a backlog, the open transfers of a mute validator move only within the budget, until it reports `unavailable` itself.
- The data plane's retries are unchanged.
