# The upgrade to 0.5.0, checked from outside

A model that wrote none of the code ran the real programs of 0.1 (d6fd23a), 0.2 (ec07d0b), 0.3 (6024621) and 0.4 (78705e4) against 7cce1f5b, on 2 cores of a
shared host. No payment was lost or changed. The defects were in CHANGELOG.md.

## Stored data

The tests in `e2e/upgrade_*` store a few plain transfers of 0.2 to 0.4, and no archive or file of a connector or verifier. This check had 4 validators with 250 ms rounds.

1. The old release runs the examples of 0.4's manual that it has: transfers, a payment file, returns, groups, funding, governance, accounts, and a connector's JSON and ISO 20022 requests.
   It writes a receipt, a verifier's state file and both kinds of export. From 0.3, two validators have archives and have freed blocks, and a token has used 60% of its `daily_limit`.
2. The responses of two validators and two connectors are recorded: outcomes, receipts, proofs, balances, statements, feeds with their cursors, reports, blocks and camt entries.
3. The new release starts on the same directories, after SIGKILL or by the rolling upgrade below.
4. Each response must keep every field, each repeated request and file its outcome, and each stored file must verify. That is compared before the activations, under version 5, and after a validator has lost its disk.
   A token's stored total must still count, and a new audit must pass.

| Written by | Responses | Repeated connector requests and commands | Differences |
| --- | --- | --- | --- |
| 0.1 | 262 | 3 | None |
| 0.2 | 391 | 13 | None |
| 0.3 | 585 | 17 | None, except that `/v1/rejected` omits markers, as it does since 0.4 |
| 0.4, and then 0.5's commands and connector through validators of 0.4 | 700 | 34 | None |
| Each in turn, with archives on SeaweedFS | 1,458 | 67 | Two, below |

- 0.2 answered `RJCT` to a return sent right after its original, and the retry under 0.3 settled it once. That is probably the `AG09` that became `PDNG` in 0.3.
- A page of 461 archived blocks or rounds had another length. By reading, `blockPageTimeout`, which 0.4 has too, ended it; later requests returned all 461 in 0.6 to 0.8 s. The specification of 0.4 allows a short page.

In that run, 0.2 also refused a receipt that was older than 0.1's state file; 0.3 and later verified it. `devnet up` also resumed a directory of each release.

## The rolling upgrade

The steps were those of docs/upgrades.md, at about 200 transfers/s. The payers were signed HTTP requests, a connector of each release, 0.4's `transfer send`, and the programs of 0.4's manual: in Go with each
release's client, and in TypeScript with 0.4's package. After the activation, one validator restored a backup of 0.4, one lost its disk, and another firm used reservations, queues and recalls with the old clients' firm.
All 27,422 outcomes had the same status, position and amount at each validator, and 200 balances equalled their sums. The slowest HTTP request or command took 1.5 s. The run after every release had 53,624 outcomes.

## Programs of 0.4

None of the 77 commands and 678 flags of `dovetail` is gone or has another default, and neither are those of `dovetail-lab`. No route, field or enumerated value left the two OpenAPI documents, and no series left
the `/metrics` of a development network. The TypeScript example runs with the new package. A search for code that only serves old programs found none: what remains reads stored data, or serves the rolling upgrade.

| Program of 0.4 | Fails | CHANGELOG.md before |
| --- | --- | --- |
| `transfer return`, `transfer receipt`, `firm close-accounts` | Under version 5 | Named only validators, connectors and verifiers |
| `status`, `firm list`, `transfer send --reference`; so Go's `GetStatus` and `GetRegistry` | While `set_round_interval` is pending, which is 1 to 2 hours by default: the client refuses an unknown action type | Named the new value, without a step. The manual said that clients need no change |
| `governance history`; so Go's `ListProposals` | Once a new action is in the history | Nothing |

Each now has its step, and the order of the upgrade comes first. Moving the pending interval to a field of its own would have kept the second row working, but would be code only for old programs, whose commands need the upgrade anyway.

## history-check

This is the checker of recorded histories that shares no code with the product. It knows no header of version 5, so a copy got `round_interval_ms`, the halved first committee, and a rolling upgrade. It sends none of version 5's new transactions.
Each run had 5 validators and 80 to 100 transfers/s.

| Run | Faults | Requests | Violations |
| --- | --- | --- | --- |
| Unchanged checker, on a network that 0.4 created, at version 4 | 19 | 93,874 | 0 |
| Version 5, seed 1, while compilers ran on the same 2 cores | 19 | 125,942 | **1** |
| The same without them | 20 | 121,387 | 0 |
| Version 5, overlapping faults | 158 | 198,887 | 0 |
| From 0.4: rolling upgrade with SIGKILL, activation during a pause, then faults | 14 | 120,575 | 0 |

The violation was `payment_resumption`: 19.3 s for a limit of 10 s. The request waited at a connector whose only validator was loading a checkpoint, and for 15 s of that time every validator needed about 1.2 s for a 250 ms round.
The compilers are the likely cause; their times were not recorded.

The rolling upgrade and the last row passed again at 90164380, with 17,094 outcomes and 113,040 requests.

## A restored backup

[`storage-backup-discarded-by-sync`](../bugs/storage-backup-discarded-by-sync.md) needs the new names of archive objects. With them, and a checkpoint sync in the log, 0.3 fails and this release passes.
In one run of each the floor showed no sync, and both passed, so a pass counts only with the sync.

## Not checked

TLS, HSMs, systemd, validators on addresses other than loopback, and ledgers of over 1,500 blocks.
