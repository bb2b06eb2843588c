# Where the documents contradicted each other

A model that listed the project's promises found 17 pairs of statements that disagreed. Each was compared with the code.

| # | Subject | What the code does | Outcome |
| --- | --- | --- | --- |
| 1 | A receipt from the genesis file alone | No verdict unless retired keys are trusted, which is the safe reading | specification.md and the package comment of `verify` are corrected |
| 2 | Clock jumps | A running validator keeps its monotonic time and reports that, so a jump of all clocks never puts 1/3 of stake there. The exception is a start with a wrong clock | guarantees.md names that case, which protocol.md already had |
| 3 | Rounds under overload | `TestRoundsKeepTheirIntervalAndMemoryIsBoundedAtTenTimesPeakLoad` allows no gap above 1.5 intervals, in virtual time. The longer rounds were measured on hosts without spare CPU time, which a validator cannot provide for itself | The promise stays, and the measured exception is a known shortfall. Not fixed |
| 4 | Refusal after 500 ms | The wait is measured in the caller's own queue, and cores are shared by used time | api.md is corrected. New: `TestSaturatedWorkersRefuseOnlyTheFirmsThatSaturateThem`, with 59 flooding firms on two workers. By arithmetic, over 50 flooding firms for each worker can still delay another by 500 ms |
| 5 | Clients need no change | True for the validator's API. The connector's and the commands' changes are released, and fixed false answers, so they cannot be undone | upgrades.md says which clients it means |
| 6 | Rollback | An earlier release refuses a later storage version | upgrades.md states that first |
| 7 | A file pays nothing twice | True for an unchanged file, and for an edited one with a marker, a record or an unchanged certified row | The search now also reads the debit accounts' statements. The rest is a known shortfall; [edited-batch-without-marker.md](../bugs/edited-batch-without-marker.md) shows why |
| 8 | A position within 2 minutes | No such limit exists | Already resolved: connector.md and the 404 name no time |
| 9 | Concurrent calls | A first attempt sends `Prefer: all-valid`, so an unknown account is refused. A retry cannot: a validator may hold the transaction, and only a certified rejection is then true before the expiry. Neither outcome moves money | The comment of `Send` and api.md state the same rule. Restoring `refused` would give a false final answer |
| 10 | Answers of fallbacks | An answer without a proof is discarded, and a validator of `URLs` is asked | The comment in client/client.go is corrected |
| 11 | Fallback seeds | Unknown while keys can change, but the last proposers can choose among a few | protocol.md is right; the changelog's line needs that correction |
| 12 | The end of an old disk | `/readyz` is behind the same gate as the head, which opens once the fence round is applied, also on a halted ledger | operations.md states the one rule. Shown by `TestReadGateHidesHeadBalancesAndAbsence` and `TestHeadIsHiddenUntilFenceRoundIsApplied` |
| 13 | An unheard validator | 8 s is the bound, and network.md's figure is the usual time. Neither depends on the round interval | Both stay; the changelog's "two rounds" needs that correction |
| 14 | Beyond the burst | New submissions are `rate_limited` | The alert's summary is corrected |
| 15 | Another firm's unknown account | A validator checks only accounts that the caller may read, with any header | api.md and `Config.CertifyRejections` are corrected. New: `TestAllValidRevealsNoAccountOfAnotherFirm` |
| 16 | The p99 at 100,000/s | capacity.md has the runs: 2.6 to 3.2 s, and up to 4.0 s on a busy host | The README's figure needs that correction |
| 17 | The group example | A development network has no account 500 and no EUR | The page and the command's help use accounts that exist |

The two new tests passed without a change of the code.
