# An independent check of the promises

## Problem

The lab's checker imports the validator's own `protocol`, `client` and `verify` packages, so a mistake that they share is
invisible to it. The promise check was written by a model that wrote none of the validator, from the documents, the
JSON types and the TypeScript verifier. [docs/guarantees.md](../../docs/guarantees.md) has its command and its rules.

## Choices

| Question | Choice | Why |
| --- | --- | --- |
| What is the true ledger? | A lookup of every signed ID after the last expiry. The entries must fill every certified position | Blocks are served without their transfers. A run's own acknowledgements would miss transfers whose responses were lost |
| How to partition? | `ip rule ... blackhole` by UDP port, in a private network namespace | nftables was not installed. The sender gets an error instead of silent loss, which the lab's shaper covers |
| Who starts the validators? | The check, after `devnet up` has created the network | Only a parent sees an unrequested exit, which the `no_crash` rule needs |
| How to clean up? | A supervisor kills the worker's process group. The worker does it if the supervisor dies | After SIGTERM and after SIGKILL of the supervisor, no process and no directory remained |
| Which histories are altered? | Copies of a real 10 s run, with at least one alteration for each rule | A synthetic history has no valid certificates, and would encode the checker's own assumptions |

## Runs

7 validators with 500 ms rounds, on a shared 32-vCPU machine whose load average was between 3 and 30. "Resumed" is the time
from the end of a fault to the first block with a later timestamp, and "everywhere" the time until all validators showed one.

| Build | Seed | Duration | Faults | Requests | Blocks | Entries | Resumed: median, max | Everywhere: max | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before the fix below | 1 | 60 s | 17 | 51,006 | 116 | 13,472 | 0.28 s, 2.5 s | 2.5 s | **23** |
| With the fix | 1 | 60 s | 16 | 50,250 | 114 | 13,537 | 0.29 s, 2.6 s | 3.1 s | 0 |
| With the fix | 2 | 150 s | 37 | 136,870 | 256 | 32,339 | 0.37 s, 2.9 s | 4.3 s | 0 |
| Working tree at 7a371c6 | 3 | 150 s | 40 | 127,166 | 270 | 33,043 | 0.43 s, 2.4 s | 3.8 s | 0 |
| Working tree at 7a371c6 | 4 | 150 s | 39 | 134,468 | 264 | 29,728 | 0.37 s, 2.7 s | 4.2 s | 0 |
| `MayShowHead` always true, on purpose | 1 | 30 s | 9 | 25,051 | 64 | 7,056 | | | **35** |

In seeds 1 and 2, the slowest resumptions followed a kill of all validators with wiped or corrupted disks. The last row shows
that the check finds a real defect: restored validators showed height 1 after height 24, and `append_only` failed.

## The violation

The first run broke `append_only` 19 times and `min_height` 4 times. An `id_conflict` outcome put the height of the ID's
first entry in `height`, which in every other outcome is the validator's head. So a validator that had shown height 7
answered a request with `min_height=7` with `"height": 5`. No money or position was wrong, and the Go client, which
keeps the maximum, was unaffected. A client that compares heights would have seen the ledger shrink.

Exempting that code in the checker was the other option, but every client would need the same exemption. The outcome now has
the head's height, or none if the head is below `min_height`. `detail` still has the entry's position.
`TestIDConflictNeverShowsHeightBelowHeadOrMinHeight` is the regression test.

## Second check, at 1129dce

Another model that wrote none of the validator compared the README and the documents with the rules. Five promises that a
client can observe had no rule.

| Promise | Rule | At 772ae2f |
| --- | --- | --- |
| The retry of a certified or pending transaction gets its result during overload | `retry` | **180** violations |
| Overload is a refusal with `Retry-After`, and only of the firm that is over its quota | `overload` | 0 |
| A revocation from another host passes an exhausted rate limit, and the key stays revoked | `revocation` | **3** |
| A cached receipt goes only to its firm | `receipt_access` | 0; that build has no cache |
| The `go_` and `process_` metrics, which would show a seat, are not current | `resource_metrics` | **131** |

The last column is one 25 s run with seed 100, of the build that precedes those features. It shows that three rules find
the real defects. The other two fail only on altered histories.

Two older rules got new input. Seven in eight refused flood transactions are never sent again, so `authorization` shows that a
refusal queues nothing. Each receipt is followed by another of the same transaction at the same validator, so `receipts`
verifies paths from the cache.

A flood has 400 transactions of 62 kB, because the quotas count bytes and one Node thread cannot sign 20,000 small ones a
second. Its amounts exceed every balance, so the feeds that all validators are asked for stay small.

Each seed was drawn at random and run once, for 60 s, with three floods. Together the runs had all 15 fault types.

| Seed | Faults | Requests | Blocks | Entries | Transfers refused by quota | Retries of the flooding firm | Resumed: median, max | Everywhere: max | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 204928 | 14 | 77,921 | 136 | 25,414 | 5,024 | 1,008 | 0.48 s, 2.3 s | 3.9 s | 0 |
| 537836 | 13 | 76,521 | 140 | 26,713 | 5,367 | 1,011 | 0.29 s, 2.3 s | 3.8 s | 0 |
| 227508 | 13 | 76,032 | 136 | 26,585 | 6,545 | 1,123 | 0.49 s, 2.4 s | 4.4 s | 0 |

Every resumption above 2 s followed a kill of all validators with damaged disks, or a pause of all of them. The one broken
promise of this round was found by [reading](code-review.md#second-review), and fixed before these runs. The two recorded
histories of a build that still had it did not show it, because a commit must fall between two adjacent calls.

## Third check, at 6f6d9ba

A third model that wrote none of the validator compared the documents with the rules. Four promises about money rested on Go
tests alone. Their clients now run through every fault. The last column sums the three runs below.

| Promise | Rule | Input |
| --- | --- | --- |
| An event stream resumes at any validator with no gap or repetition | `streams` | 1,314 connections |
| An interrupted payment file pays each row once, and has one result for each | `payment_files` | 99 killed runs, and 51 that ended with unknown outcomes. When the first uninterrupted run of their file started, 15,738 rows were in a block and 9,911 were not |
| Funding and stake changes need over two thirds, count once, and reach the snapshot two epochs later | `governance` | 628 `insufficient_approval`, 466 `wrong_sequence`, 32 changed snapshots |
| Nothing that a payment key signed settles after its revocation | `payment_keys` | 131 revocations; 817 accepted transfers got no position, by a revocation or a fault |

The model now executes funding, so `balances`, `feeds` and `statements` cover it, and `certificates` and `receipts` cross stake
changes. A stake changes by at most 100 of 4.9 million, because the fault injector selects its targets by genesis stake.

Each seed was drawn at random and run once, for 90 s, and each run had all 15 fault types. The three ran in parallel with
`test:live`, and the load average was 25 at their start.

| Seed | Faults | Requests | Blocks | Entries | Resumed: median, max | Everywhere: max | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 117928 | 17 | 117,026 | 201 | 39,578 | 0.46 s, 4.7 s | 5.1 s | 0 |
| 437936 | 18 | 107,778 | 210 | 45,527 | 0.52 s, 3.2 s | 4.8 s | 0 |
| 432821 | 19 | 115,634 | 211 | 44,946 | 0.56 s, 3.3 s | 4.7 s | 0 |

The slowest resumption, 4.7 s or about nine rounds, followed a kill of all validators with two restored disks. It includes the
processes' start. Earlier checks saw at most 2.9 s; whether the load or the build causes the difference was not measured.

The runs during development used 6bcab6d. Every failure was a mistake in the check:

| Run | Result | Cause |
| --- | --- | --- |
| Seed 1, for 60, 15 and 10 s | Stopped at a time limit in the final lookups | `--batch` refused amounts of 17 digits, and the check looked up the error line as a row. It now requires a successful dry run |
| Seed 1 for 60 s, and `test:live` | `certificates`, `governance` and `coverage` failed | The check did not fetch changed snapshots, which blocks do not contain |
| Seed 1 for 60 s | 0 violations | |
| `test:live` | One alteration threw | The API omits an empty reference |
| `test:live` | `streams` accepted a history without one movement | The rule trusted the reader's offset, which hid a loss at the end of a connection. It now counts the movements itself |
| `test:live`, and again on 6f6d9ba | Passed | |

## Fourth check, with the new data plane and protocol version 2

A fourth model that wrote none of that code added the rules `returns`, `groups`, `freshness`, `delivery` and `checkpoint_sync`, each
with altered histories. `no_crash` now allows no exit at all, because a damaged index is rebuilt in the process.

| Failure | Cause | Change |
| --- | --- | --- |
| `error_codes`: `unknown_cursor` from a lagging validator | The cursor was compared with the end of the previous head | System |
| `delivery`: a validator that was cut off stayed ready for up to 10 s | Two polls of 2 s around the probe | System: polls of 250 ms |
| `delivery`: two validators that nobody else heard stayed ready for the whole fault | Probably one was a batcher, and answered the other's queries | System: the transport's probes also end readiness, after 13 to 14 s. The rule's first bound for this fault, 8 s, was a guess; it is now the 18 s that those timers add up to |
| `resource_metrics`, in seeds 1601798146, 367665335 and 1906410682 | A checkpoint import or an index rebuild created a new sampler, which served current values | System |
| `coverage`: no `rate_limited` | The data plane carries the flood, and refused none of it | Test: the flooding firm gets an allowance of 500/s with a burst of 5,000 |
| `checkpoint_sync`: no download at 288 blocks | Ordinary catch-up shrinks the lead first | Test: 448 blocks, so only runs of 150 s or more have this fault |
| `retry`, 3 times for one transaction | By reading: without capacity, `pending` can describe other bytes with the same first ID, which then expire | Test: such a response is no acceptance |

Three random seeds then ran once each, in parallel, for 150 s at 6bd0a13.

| Seed | Faults | Requests | Blocks | Entries | Resumed: median, max | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1474717537 | 32 | 248,104 | 539 | 85,628 | 0.62 s, 2.8 s | 0 |
| 2075214247 | 28 | 236,074 | 537 | 89,265 | 0.44 s, 2.8 s | 0 |
| 649540728 | 29 | 243,000 | 532 | 83,023 | 0.57 s, 3.0 s | 0 |

## Not checked

Settlement agents and the activation of a version have no rule.

Faults do not overlap, except for those combined in one fault type. A killed process keeps its unsynced writes, so this is no
test of power loss. All validators are honest, and there is no link delay or clock skew. Governance covers only `fund` and small
`set_stake` changes: not membership, credit limits, suspension, validator keys or the beacon key, and no change moves a set of
firms across the quorum. Payment files are never edited or saved in another format. The time between checkpoints, stalled
readers, NDJSON outcomes, CSV statements and time ranges have no rule, nor do `node recover`, a full disk or an upgrade.

TLS covers only the revocation and the receipts, and neither runs during a fault. Only one firm floods, so every refusal was
`rate_limited` and none `overloaded`. `resource_metrics` counts the distinct samples of a process, and does not measure their age.
That no `dovetail_` metric, log line or packet reveals a seat, and that seats follow stake and seeds cannot be steered, rests on
the Go tests.

## The connector workload

It has a cluster and a history of its own, so that it also runs on commit ec07d0b. Every instruction has a unique amount, so the final ledger's debits identify
the content that settled without any knowledge of how a connector derives IDs.

| Programs, 40 s each | Requests | Wrong final answers |
| --- | --- | --- |
| ec07d0b | 13,470 | 350: `id_conflict` or `AM05` for the content that took the position, and `AG09` or `unknown_original` for payments and returns that settled |
| After the connector's outcomes were rewritten | 13,824 | 31: `AG09` for a status request |
| After the ISO 20022 answers were too, two seeds | 14,517 and 15,039 | 0 |

Unfunded payments never become funded in it, so it does not cover a resubmission after `AM04`.
