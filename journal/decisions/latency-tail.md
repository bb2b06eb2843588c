# The slowest transfers beside hosts that lose CPU time

**Problem.** With 192 validators on 24 hosts, 250 ms rounds and a step from 8,000 to 20,000 transfers/s, the p50 was 0.75 s, and the p99 3.5 s (`ingress: gateway`) or 2.0 s (`firm`). One run each.

## Attribution

The histories of four hosts have about 235,000 transfers of each run, nearly all of the largest firm. The ledger's part is the median wait until the certificate, over the first validators of all transfers of the same
half second. Figures are means in ms. A transfer's wait in the client's queue and after its answer was under 40 ms throughout.

| Transfers | In all | The ledger's part | Further wait for the certificate, at its validator | From the block's first answer to its own | Hedged; at a median age of |
| --- | --- | --- | --- | --- | --- |
| Calm, at 20,000/s | 675 | 558 | 27 | 64 | 0% |
| `gateway`, the slowest 5% | 3,593 | 1,098 | 1,004 | 1,459 | 100%; 1,447 |
| `gateway`, the slowest 1% | 4,480 | 1,132 | 1,631 | 1,682 | 100%; 1,887 |
| `firm`, the slowest 5% | 1,950 | 1,173 | 326 | 426 | 37%; 1,746 |
| `firm`, the slowest 1% | 2,515 | 1,235 | 751 | 506 | 68%; 1,500 |

All but a few of the slowest 5% were sent in the 6 s after the step.

1. **Both gateways were starved together** (`gateway`: 81% of the excess). The client compared them only with each other. It probed a fallback once a second, so it saw their lag late, and its first hedge went to the other gateway.
2. **The hedges were slow themselves.** A fallback took up to 2.2 s to answer transfers that were already certified. All went to one fallback, at 48 µs each, and the client read that fallback's headers one after another, under a lock that also held up cached ones.
3. **The whole ledger was slow for about 10 s after the step** (`firm`: 48% of the excess, and most transfers over 1 s in both runs). No client can avoid that.
4. **A validator that broadcasts slowly need not lag**, and no probe showed it (`firm`: 23%).

## Changes

All but the first two apply only at rounds of at most 500 ms, so an overload, which lengthens rounds, causes no more hedges than before.
The drain after a halt has short rounds, and at first repeated 9,300 of 50,000 transfers in the model, because one validator's backlog overtook another's. Overtaking now counts only 5 s after the latest outcome that took over 2.5 s, and none is repeated.

| Change | Its own effect, in `client/slow_validator_test.go` unless stated |
| --- | --- |
| Headers are fetched concurrently, and verified once for all fallbacks | With 400 ms for a header, the worst latency is 1.2 s instead of 9.9 s and growing |
| An outcome's proof comes from the cached tree by position; requests share the tree's build; the line is encoded directly | `BenchmarkFallback`, client included, one run each: 22 µs instead of 25, and 39 instead of 48 for a hedge after the block |
| Fallbacks are probed at each check, and replace gateways that are 275 to 475 ms slower | Beside gateways that lack three blocks, 0.78 s instead of 1.51 |
| A request that later ones at other validators have overtaken counts as a delay | A validator whose broadcasts take 1 s more gets no transfer after 1.5 s, instead of 2,560 |
| A request is hedged once it and its validator are 400 ms late, and hedges use the fastest validators | See below |
| The age of an open probe or of an unacknowledged request counts as a delay | A starved validator took 0.8 s for a probe and 1.4 s for a refusal, while its outcomes kept it from counting as silent |

Twelve real validators on two cores carried 1,500 transfers/s for 16 s. The largest firm's two gateways had a third core, and for 7 s were stopped for 91% of each 40 ms. The builds mostly alternated, on a busy host; the third run of the first row had the busiest.

| Build | p99, s | Maximum, s |
| --- | --- | --- |
| 78b6c6ec | 2.7, 3.1, 5.0 | 7.7, 4.4, 8.1 |
| The first four changes | 2.3, 3.0 | 5.2, 3.3 |
| And the hedge at 400 ms | 2.3, 1.9, 3.0 | 2.8, 2.6, 3.3 |
| All | 1.5, 1.6, 1.7, 1.7 | 2.3, 2.4, 2.4, 2.1 |

The last two runs of that row also have the changes to [a site that has fallen behind](starved-validators.md#a-site-that-has-fallen-behind). On the same network, one run each, before and after:
a halt of 7 s had a p99 of 9.6 and 9.4 s with 39,684 and 39,867 accepted transactions, and 2 s rounds under 300 ms of jitter had 3.44 s in both, with no repeated transfer.

**A lookup instead of a hedge** was rejected by reasoning. A lagging validator also broadcasts late, so a lookup would miss about half of the delay. A hedge of a certified or batched transfer is a lookup, and only its target pays for it.
So a test no longer expects a lag of three blocks to repeat nothing. It expects that of one block, and at most the open transfers at three.

**A wrong guess** was that proofs made the fallback slow. They are a quarter of a hedge's cost, and the signature is more.

## What stands in the way

- The slow seconds of the whole ledger after a step of load, which are the third cause above.
- A transfer is hedged at an age of about 0.8 s at best, and one that was not broadcast then needs another 0.6 s. So a starved gateway's open transfers cannot finish within 1 s.
- The first hedge can go to a gateway on the same starved host, before that one shows a delay. Those transfers are the maximum above.
- A fallback receives the rate of a gateway and the cost of proofs, so two of them may not carry the largest firm of `national-2000`.
