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

The last is built: its failures need a deliberate edit. The counter follows the order of the references, not of the rows.
Otherwise sorting the file would exchange the IDs of two equal payments, and the wrong one would be paid.

The unit is in the column's name (`amount` or `amount_major`), not in a flag, because a flag that differs between two runs
would change every ID.

## Measurements

Four validators with 2 s rounds on one heavily loaded host, one run each, 100,000 rows with one signature each:

| Run | Time | Result |
| --- | --- | --- |
| Dry run | 1.1 s | |
| Killed after 3 s; then interrupted after 5 s | | 48,000 settled |
| Shuffled, with semicolons, decimal commas, BOM and CRLF | 14.0 s | 100,000 settled |
| The original again | 2.6 s | The debited accounts lost exactly the file's total. |

The rate is set by the window of 16,000 rows, which is one block's worth here.

Two sample files were each rewritten in 67 spreadsheet and typing variants. None changed an account or an amount silently.
Scientific notation and `123450.0` in minor units are refused on purpose. Decomposed accents and no-break spaces in a
reference are sent as written, because the payee may match on its bytes.
