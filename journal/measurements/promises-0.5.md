# The promises of release 0.5, checked from outside

A model that wrote none of the product listed what the brief and the manual promise, and compared that with the rules of
[the promise check](promise-check.md) and of the lab's checker. **New** marks a rule that this check added, or applied to the `pending` workload.

## Promises and their checks

| Promise | Source | Promise check | Lab |
| --- | --- | --- | --- |
| One block for each round | Brief | `single_chain`, `no_equivocation`; **new** with observers, at 250 ms and 2 s | `one_block_per_height`, `no_conflicting_votes`, also with twins and power loss |
| A certified transfer keeps its position and result | Brief | `finality`, `pending_finality` | `stable_position` |
| Reads only append, also after an old or empty disk | Brief, observers.md | `append_only`, `min_height`; **new**: an observer's old disk | `append_only_reads` |
| Anyone can verify sortition and certificates | Brief | `certificates`; **new** across the activation and interval changes | `verifiable_chain` |
| No block without a quorum, and resumption after it | Brief | `halt`, `resumption`; **new** at 250 ms and 2 s | `transfers_resolve`, `validators_catch_up` |
| A stale node marks or refuses its answers | guarantees.md, observers.md | `freshness`, `delivery`; `freshness` is **new** for observers | |
| An ID pays once; money is conserved; returns, groups, expiry, keys, feeds, statements, receipts, files, governance, overload | guarantees.md | The `ledger` workload | `money_conserved` and the rules on settlement |
| A pending transfer ends once, in the first block after its deadline at the latest; nothing else spends reserved funds | settlement.md | `pending_execution`, `pending_endings`, `pending_funds`. Posts race voids and deadlines, and each run has a halt of 8 s and an index rebuild | `pending_ends_once`, also with archives |
| Queues keep their order, and offsetting overdraws nobody | settlement.md | `pending_execution` | `pending_ends_once` |
| Lists and feeds of pending transfers and messages are exact | guarantees.md | `pending_lists`, `pending_feeds`; **new** for messages | |
| A checkpoint sync keeps pending transfers and used IDs | guarantees.md | `checkpoint_sync` at 250 ms, of validators and an observer | |
| A key pays once at any connector, and a retry gets its first outcome | connector.md | `connector_*`, `pending_connectors`; **new**: paused connectors, and delayed links to their nodes | |
| Both firms get an instant payment's true status | iso20022.md | **New**: `instant_payments` | |
| A bulk request draws on funds in its order | connector.md | **New**: `bulk_order`, with two connectors that get the request at once | |
| A recall's key delivers one message, after a settled or reserved payment; both firms list it once | settlement.md | **New**: `recall_delivery`, `recall_lists`, in JSON, camt.056 and camt.029. The check decrypts the ledger's messages itself | |
| A repeated request gets a final answer once the faults end | connector.md | **New**: `connector_progress` | |
| Version 5 and the interval change at an epoch boundary, with no client change | upgrades.md, consortium.md | **New**: all rules of `pending`, while 0.4 is replaced and governance acts between and during faults | `upgrade_keeps_interval`, `interval_changes_on_time` |
| Sites change no answer | operations.md | | All rules, with one site for each firm |
| A crash needs no operator | guarantees.md | `no_crash` | `no_unexpected_exit` |

Only Go tests cover the secrecy and fairness of sortition, wrong clocks beyond 4 s, a lying validator behind an observer, supervisors, suspensions, daily
limits across a connector's restart, and recalls of archived payments. The lab sends no message, and its validators have no observer.

## Runs

Each seed was drawn at random and run once, on three cores of a shared host with a load average of 20 to 100, mostly two runs at a time.
"Faults" counts those of validators. A `pending` run also has 22 to 46 faults of its two observers, 45 to 90 kills of its four connectors, and 17 to 33 pauses or delayed links.
"Resumed" is the time from a fault's end to the next block; the maxima include the start of every process. An upgrade starts from 78705e4.

| Promise check, 7 validators | Build | Seed | Faults | Requests | Pending transfers; messages; ordered bulk requests | Resumed: median, max | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ledger` | 7cce1f5b | 194419397 | 18 | 128,499 | | 0.9 s, 5.4 s | 0 |
| `connector` | 7cce1f5b | 445230827 | 20 | 29,076 | | 0.6 s, 1.4 s | 0 |
| `pending`, 2 s | 54e8511d | 1046617931 | 12 | 37,982 | 1,875; 148; 69 | 1.2 s, 2.1 s | 0 |
| 250 ms | 7cce1f5b | 1276724168 | 17 | 36,463 | 3,873; 318; 74 | 0.6 s, 3.3 s | 0 |
| 250 ms | 54e8511d | 1392722134 | 20 | 45,017 | 4,457; 368; 94 | 0.6 s, 3.0 s | 0 |
| 100 ms | 54e8511d | 68012268 | 15 | 31,478 | 4,061; 278; 58 | 0.2 s, 1.4 s | 0 |
| 2 s, 250 ms, 2 s | 7cce1f5b | 1006329806 | 12 | 35,300 | 2,211; 198; 74 | 1.7 s, 2.2 s | 69, by [a wrong rule](#what-was-wrong) |
| The same, with the corrected rule | 7cce1f5b | 164612271 | 13 | 35,437 | 1,961; 156; 71 | 1.0 s, 2.8 s | 0 |
| Upgrade, 500 ms | 7cce1f5b | 195692806 | 10 | 22,791 | 891; 64; 11 | 0.6 s, 3.6 s | 0 |
| Upgrade, 1 s, then 250 ms | 7cce1f5b | 1594811346 | 15 | 54,122 | 4,801; 404; 98 | 0.8 s, 2.7 s | 0 |
| Upgrade, 500 ms, then 1 s | 54e8511d | 4123275 | 12 | 29,478 | 1,306; 116; 26 | 0.5 s, 2.6 s | 0 |
| Upgrade, 250 ms | 54e8511d | 191723992 | 13 | 41,663 | 4,383; 314; 71 | 0.5 s, 2.3 s | 0 |

The lab's runs are of 7cce1f5b, with 6 firms, 300 transfers/s, 2 to 30 ms of delay and 0.5% loss. Each firm is one site, except in the upgrade, because 0.4 has no such key.
All but the interval change and the upgrade add 40 returns, groups, fundings and pending transfers a second.

| Lab | Validators | Seed | Faults | Transfers | Resumed: median, max | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 2 s: kill, pause, partitions, power loss, and old, empty and corrupt disks | 18 | 11044 | 9 | 29,036 | 1.4 s, 3.9 s | 0 |
| The same at 250 ms | 18 | 24830 | 9 | 28,684 | 0.1 s, 3.9 s | 0 |
| 2 s, 250 ms, 2 s, with power loss around both boundaries | 12 | 1622 | 9 | 29,001 | 0.1 s, 1.6 s | 0 |
| Upgrade with pauses and partitions; one firm is left behind | 12 | 16501 | 12 | 24,325 | 0.3 s, 0.5 s | 0 |
| 250 ms with archives that are unmounted, and an empty disk | 12 | 22079 | 7 | 29,217 | 0.1 s, 0.2 s | 0 |
| 250 ms with twins and equivocation at 24% of stake, during partitions, power loss and clock skew | 18 | 9919 | 11 | 22,290 | 2.2 s, 22 s | 0 |

The last run certified nothing for the 30 s of its twins, which looked like a halt by faulty stake under a third. It repeated without the other faults, without sites, and at 2 s.
But that fault also partitions the honest validators, so neither side had a quorum. lab.md did not say so, and now does.

Six more runs at d73e4519 had no violation: `ledger` (seed 739718635), `connector` (301110295), `pending` at 500 ms (3125130061) and from 250 ms to 2 s (187399422),
and the lab's second (20818) and last (2876) scenarios.

## What was wrong

No run lost data or gave a wrong answer.

| Finding | Change |
| --- | --- |
| `freshness` failed 69 times at 2 s rounds. It allowed 4 s, which is right up to 1 s rounds; api.md says 4 intervals, and at least 4 s | The rule follows api.md. Its limit at 500 ms is unchanged |
| guarantees.md promised the pace of the slowest needed validators, and known-issues.md excepts votes that take over a minute | The promise has that condition |
| It promised that overload keeps the interval, and one block can be late at its onset | Likewise |
| Only `not_found` named faulty memory, which can also change a rejection reason or a page of history | That is now a condition of every promise about a response |
| It had no promise on recalls or on the order of a bulk request | Added |

## Can the new rules fail?

`flow-rules.test.ts` has 17 altered histories. A connector that was changed on purpose, to name no predecessor and to derive a recall's ID from its
text too, failed `bulk_order` 7 times and `recall_delivery` 43 times in one run of 20 s.

`resumption` allows 30 s, far above "a few rounds", so that a busy host fails no run. The tables above therefore have the measured times.
