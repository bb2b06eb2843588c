# IDs and amounts in a payment file

## Problem

A second run of an interrupted file must pay nothing twice, also after a spreadsheet saved it again. The ledger
deduplicates by ID, so each row needs an ID that such a save cannot change.

## Options for a file without UUIDs

| ID derived from | Fails when |
| --- | --- |
| The file's hash and the line number | Any save changes the bytes: everything is paid again. |
| Random IDs in a state file | The state file is lost, or the second run is on another machine. |
| A free-text key column | The spreadsheet rewrites `007` or `1-2`: that row is paid again. |
| The parsed row, with its reference | The same, for references; and next month's identical payroll is silently not paid. |
| A batch name, the parsed accounts, currency and amount, and a counter | The user edits one of those fields, or changes the name. |

The first release (d6fd23a) built the last, and gave out the counters in the order of the references. That was the wrong guess:
it kept the *set* of IDs stable, but not the row that each ID belongs to. Appending `EMP-100` to `EMP-200` and `EMP-300` paid
`EMP-300` twice (A1), and stripping the zeros of 100,000 references paid 7,298 twice (A2).

## Options for A1 and A2

| Option | Verdict |
| --- | --- |
| Put the reference in the ID | Fixes A1. In A2 every ID changes, so another machine sees a first run and pays everything again. Old files need a second scheme. |
| The same, with one row of each group under its old ID | Finds a rewritten reference only if that one row has it. |
| Require a key column | Refuses every payroll through one omnibus account, and old files still need their IDs. Built as an option. |
| A manifest on the ledger, as a rejected transfer | One lookup, and a true compare-and-set. But a payment key has no entry that is sure to be queued and sure to move no money, it costs a round, and old runs have none. |
| Keep the IDs as slots, and ask the ledger which row holds each | Built. The slots of a group can be enumerated, so every paid reference is found from any machine, and old files need no second scheme. |

A run looks up every slot. A row takes the slot that holds its reference, the other rows take the free slots, and a settled slot
that matches no row stops the run. A started group is also searched beyond its row count, because rows may have been deleted.

The lookup is a submission of expired transactions, which the API answers with the first result, `id_conflict` or `expired`: 4,096
IDs in a request, with no new route, also at validators of d6fd23a. One GET for each row would take 100 s for a million rows at the
read limit. A sample of 200 rows, as before, misses edits.

### Rows in flight

A lookup cannot see a row that a killed run left in flight. If the new file gives that row another slot, both settle. So the
record keeps a digest of the last run's slots and whether it completed, and a run with another digest waits until ledger time is
past that run's expiry. Without the record it waits if the ledger shows an earlier run and two unsent rows could exchange slots.
With the wait disabled, `TestChangedFileWaitsForRowsInFlight` fails in both cases. Asking for `pending` was rejected: it covers one
validator's queue.

Keys need none of this. [An independent review](#independent-review) closed most of what remained for files without them.

### Retries

A rejection is final, so `H(rejected ID)` is safe as the next ID, and every machine derives the same one. A lookup follows the chain.
This also made shared signatures acceptable: a bad row in a shared transaction is rejected instead of refused, which uses up its ID.

### Files of d6fd23a

The unit is in the column's name, not in a flag, because a flag that differs between two runs would change every ID. Refusing a bare
`amount` (A5) invites the rename to `amount_major` for a file that was paid in minor units, and honoring `End To End Id` (A6) gives a
paid file new IDs. So a batch without any certified row also looks up the IDs of those two other readings. That doubles the lookups
of a first run with keys or with whole amounts. A sample was tried first, and dropped: it can miss a run that paid few rows.

With the real binary and its validators: 100,000 equal payments were killed with 32,000 paid. The file without zeros was refused in
4.8 s, with and without the record. The original then paid the other 68,000, and the payee's feed had each reference once.

## Ambiguous text (A3, A4, A6)

| Option | Verdict |
| --- | --- |
| Require a control total | The only check of a cut at a line end, but it breaks every existing file. It is optional, and it lifts the two refusals below. |
| Refuse a last line without a line break | Built, unless the last cell cannot change the transfer. |
| Refuse rows with fewer fields than the header | Does not find `2,500.00`, whose row has exactly enough. A row that is valid in both readings is refused instead. |
| Refuse line breaks in quotes | References may have them. An absorbed row always brings two accounts, so that is the test. |
| Refuse every unknown column | Complete, but every file with a name column would need a flag. Future dates are found by content, in any language; other instructions only by English names. |

`github.com/bojanz/currency` replaced `x/text/currency` and our table of exceptions (G1): it is generated from ISO's list, and its 26
exceptions equal ours. `moov-io/iso4217` gives metals 0 decimal places.

Two sample files were rewritten in 139 spreadsheet and typing variants. None changed an account or an amount silently. Scientific
notation, `123450.0` in minor units and an unterminated last amount are refused on purpose. Decomposed accents in a reference are sent
as written, because the payee may match on its bytes.

## Speed

One million rows with 6 columns, 4 validators with 2 s rounds and no other traffic, all on one shared host with a load average of 14
to 75, one run each. The times are therefore upper bounds.

| Run | Time | CPU of the command | Peak memory |
| --- | --- | --- | --- |
| d6fd23a, dry run without a validator | 10.6 s | 12.2 s | 0.50 GB |
| Dry run without a validator | 6.4 s | 7.3 s | 0.62 GB |
| Dry run with all lookups | 8.5 s | 16.8 s | 0.70 GB |
| Payment, first version | 27.2 s | 50.2 s | 0.95 GB |
| Payment | 26.1 s | 27.1 s | 0.85 GB |
| Rerun of the paid file | 12.7 s | 16.1 s | 0.78 GB |

d6fd23a paid 8,000 rows/s, with one signature each and 16,000 rows in flight. Now 1,024 rows share a signature, and the window grows
from 32,768 to 196,608 rows while requests complete within 5 s.

In the first version's profile, decoding outcomes took 16 s of CPU, the client's map of unresolved IDs 6 s, reading the file 3.7 s and
writing results 2.5 s. The second payment row has the client's new decoder, one client for each lookup worker, and a fast path around
the formula pattern (1.0 s in that profile); the first two were not measured apart. Each row still has two JSON outcomes, so the next
step is a compact outcome format for whole transactions.

## Independent review

A reviewer who wrote none of this code judged the open cases against "paid exactly once, or nothing is sent". Each finding failed as a test first.

| Input | Result before | Now | Test |
| --- | --- | --- | --- |
| A paid row's amount is edited, and run without the record, with `--new-rows 1`; or it is the only row | Paid twice, exit status 0 | The feed is searched | `TestEditedPaymentIsFoundWithoutTheRecord` |
| Rows `a` and `b` are in flight, and `b` alone is run without the record | `b` twice | Any unrecorded run is waited for, which removed the special case for exchangeable rows | `TestRowInFlightIsPaidOnceAfterAnotherWasDeleted` |
| A rerun's file is cut at a line end, before its unpaid rows | "Already paid all" | It needs a control | `TestRerunOfAShorterFileNeedsItsRowCount` |
| A cut file whose title states the total or count; a title with `Ausführungstag: 31.01.2027` | Paid | Refused | `TestTitleLinesStateTotalsAndDates` |
| Columns `Gesperrt`, `Exclude` or `Deduction`; `HOLD` typed beside a row; the dates `27-01-09` and `end of month` | Paid | Refused | `TestColumnOfUnknownMeaningIsRefusedInAnyLanguage` |

A list of dangerous column names cannot be complete, so it became a list of harmless words. Its omissions cost a flag, not a payment.

A settled transfer shows whether it belongs to a batch, because its ID derives from its own fields. That made the feed usable as the
record, also for runs of d6fd23a. A marker on the ledger would be exact, and was rejected again: an amount of 2^63 - 1 settles under an unlimited
credit limit, and a transfer to an unknown account is queued only beside a real one. An unbounded search would read a busy firm's whole
history before each first run.

Still open, for a changed file without `id` and without the record: a run whose rows are all in flight, one beyond the search, and a removed `id`
column. A first run of a file that is cut at a line end, and states no total, equals a complete shorter file. `Payroll` and `payroll` are two batches.
