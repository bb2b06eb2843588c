# Titles: names were refused, and some totals and dates were ignored

A model's reading found the first, and a model tester the others (`files-title-total-ignored`, `files-title-date-ignored`).

**How it showed.** Of 68 valid titles, 23 were refused, such as `TotalEnergies payroll 2027` and `Total Quality Logistics, LLC`; 6024621 accepts 19 of those. Of 44 that contradict their file, 29 were ignored: `Date,15-Feb-28`, `3 payments, total 1314.50`, or `Company,Record count,Control total` above its values.

**Cause.** After a leading label, only plain words counted as a name. Each line was read alone, and only from its label on. `Date` was no label, and dates with `Feb.` or a time had no pattern.

**Fix.** A label that continues with other words is a name unless a number remains once periods and years are removed. A line of labels is joined with the values below it. `Payments: 3` and `3 payments, total` are counts. More labels and forms of dates are read.

Three fixes by new patterns had each left other forms, so the last rule fails closed (`title_leftovers.go`). Any number but a year that shares a cell with a control word, or stands in the next cell or below it, must be the sum or the count. A short date in the next five years is refused after any text but a few labels, such as `Sort code`.

A second model tester then found both directions again (`files-title-block-total-ignored`, `files-ordinary-title-refused`): blocks with a signed value, a rule line or aligned columns were ignored, and sort codes, `Batch 17 total` and key-value lines were refused. Any value with a digit below a label now counts, under any delimiter, but only in the next line unless each line names a currency. A sort code is no date after its label or before an account number. The first version of those exceptions was too wide (`files-title-count-and-date-ignored`), so each now names what it exempts.

A model tester found six more ignored forms and eight refused ones (`files-title-total-still-ignored`, `files-identifier-in-title-refused`). A number such as 2026 below `Total` or `Sum of amount` is now an amount, a currency may accompany a number before its label, and a description that ends in `run` is no key. An identifier before a label that has its own number, as in `Account 4711 total: 1314.50`, is not compared.

**Cost.** `TotalEnergies 2027` is refused, like `TotalSalaries 2027`. So is `Payroll for TotalEnergies London 12`, a table of subtotals, and `Date: 05/01/27` while any reading of it is in the future.

**Test.** `TestRealisticTitleIsAcceptedUnlessItContradictsTheRows`.

**Later finds** by a model tester. `3600.00,Grand total` and `Account 3600 total 2 payments` were ignored (`files-title-label-after-total-ignored`); both are now compared, and are samples of `TestRealisticTitleIsAcceptedUnlessItContradictsTheRows`.

## Numbers that can be read both ways

A model's reading found `title-control-read-as-identifier`: a cut file was paid below `Payroll totals` above `2026`, or `Type,Payments` above `Company,5`. A model tester found its converse, `files-key-value-title-refused`: `Batch 17 total, count 2, sum 1314.50` refused a whole file.

**Cause.** Each number was either compared or discarded by its line's form alone, and `--control-total` changed nothing. One form has both meanings, so every pattern that fixed one direction broke the other.

**Fix.** The patterns now only grade a number, and `title_comparison.go` decides with all controls in view. A mismatch of a definite control is refused. An ambiguous one is refused unless another control confirms the rows, and the error names `--control-total`.
A number that was discarded as a year or a batch's number is ambiguous if it exceeds the sum or count, because only then can it show lost rows. That keeps such titles working above any file of over 2,028 units. The patterns for `Account 4711 total: 1314.50`, `Batch 3600 total` and the owners' labels are gone.

**Cost.** `Type,Payments` above `Company,4711`, and `Payments: 2027`, need another control, although 6024621 paid them. So does `Payroll totals` above `2027` for a sum below 2,027. `Batch 1000 total` is accepted above a larger sum.
A year after a month, `for` or a capitalized name (`Total Rewards payout 2026`) stays a year: no reader would take it for a total.

A model tester then showed that `3600.00,Net total`, `5,Record count` and `Payments,5` were ignored (`files-title-number-before-label-ignored`). A number now belongs to any following cell with a control word, unless that has its own. The number after a bare noun is ambiguous.

**Left as it is.** `Pay on invoice 20280215` names an invoice, and `Pay period from 15/02/28` a period, for which an advance is legitimate. Neither label announces the day of payment. Refusing short dates after `Period` would refuse `Period from 01/08/27` in January.

**Tests.** `TestTitleControlThatLooksLikeAnIdentifierOrYearIsCompared`, `TestTitleIdentifierThatLooksLikeAControlIsAccepted`, `TestControlTotalDoesNotSettleADefiniteOrUncoveredTitle`.

## Numbers before a label, and numbers with a key

A model tester found all four.

- `files-title-quoted-total-misread`: `Acme,"1,314.50",Net total` was read as 314.50, so the whole file was refused and a cut one paid. A cell could end at any comma. It no longer ends inside a quoted number, one between other delimiters, or at a possible thousands separator.
- `files-title-total-before-period-ignored`: `3600.00,Total,December 2026` was ignored, because any later digit counted as the label's own number. Now only a number that the label would take does.
- `files-title-keyed-number-refused`: `Account,4711,Totals in USD` was refused, because any cell with a control word was a label. Before a heading, name or note, a number with its own key is now no control unless it has two decimals, and one after other text is ambiguous.
- `files-title-keyed-year-refused`: `Report,Payments` above `Year,2026` was read as a count. A year after `Year`, and four or more digits after `Account`, are values of those keys, unless the cell above is a plain label such as `Total`.

**Cost.** `Fee,2.50,not included in total` needs another control. So does `4711,Payroll totals,December 2026`, as it did without the year. An unquoted `Acme,2,314.50,Total` is read as 2,314.50.

**Left as it is.** `Payments: 2027`, and `Payments` above `2027`, still need another control. They are also the count of a file of 2,027 rows, so accepting them pays that file when it is cut (`TestTitleCountThatLooksLikeAYearShowsALostRow`).

**Tests.** `TestTitleNumberBeforeItsLabelIsReadWhole`, `TestTitleNumberWithItsOwnKeyIsNoControl`. Every ambiguous title is also tested as a spreadsheet pads it.

## Counts beside a noun, and subtotals

A model tester found that a cut file was paid below `5 payments`, `Supplier payments: 5`, `Account 4711 payments: 5`, `Subtotal: 3600.00` or `Batch 3600 net total`.

**Cause.** A noun marked a count only alone in its cell or before a total. `Subtotal` was no label, and a batch's number was compared only directly before the label.

**Fix.** `title_nouns.go` reads these numbers as ambiguous controls. They can describe a part of the file, so their match confirms nothing: a file cut after its first subtotal is still refused. `Batch 3600 net total` is read like `Batch 3600 total`.

**Cost.** A title with the counts or sums of several parts needs a total or count of the whole. So do `1099 payments` and `Supplier payments,4711`.

**Tests.** `title_nouns_test.go`.

## Cells between a total and its label

A model tester found both.

- `files-title-total-after-period-ignored`: a cut file was paid below `Acme,Total for December 2026,USD 1814.00` or `1814.00,USD,Total`, because no pattern passed a year and a currency, or a currency's cell. `title_separated_totals.go` reads both forms.
- `files-title-adjacent-numbers-refused`: `Payments,2,1814.00,Total salaries` was read as the number `2,1814.00`. A comma that cannot separate thousands, or that follows the number of a period, now separates two cells.

**Cost.** `Payments,2,814.00,Total` needs another control above 2 rows of 814.00. It also states 2,814.00, so accepting it alone can pay a cut file.

**Test.** `TestTitleTotalBesideAPeriodCurrencyOrKeyedNumberIsCompared`.

## Counts without a separator

A model's reading found `title-count-read-as-name`: a cut file was paid below `January payroll 5 payments`, `Supplier payments 5`, `Supplier payments (5)`, `5 contractor payments`, or `Supplier payments` above `5`. A model tester's lead added `Pay period,1814,Total salaries`.

**Cause.** Those numbers were taken for parts of names. Any integer after `Period` was that period's.

**Fix.** `title_adjacent_counts.go` grades them as probable identifiers: they refuse a file only if they exceed its count or sum and no other control confirms it, and their match confirms nothing. The rules only add numbers, so no refused file is now paid.
A number stays with the word before it, unless that word takes none, like `payroll` or `Ltd`. Years, dates, durations and the tax forms 940, 941 and 1099 are exempt. A period of three or more digits without a year or a recent date is compared with the sum.

**Comparison** with e99ed1a: 1,215 strings from the tests and the testers' scripts, 1,691 generated titles with an identifier, name or date, and 94 with a control, each plain and padded, above four tables.
No refusal became a payment, and `--control-total` resolves every new refusal. Of the old titles, only the five above changed. Of the 1,691, 27 changed: a bare number or an amount in one of those forms.

**Cost.** `Supplier payments 17` or `Payroll 17 payments` needs another control above fewer than 17 rows, and `Pay period,2701,Total salaries` above a sum below 2,701.

**Open** (`title-count-read-as-name`, `TestTitleCountWithTheFormOfANameShowsALostRow`). `Acme 5 payments`, `5 Freelancer Payments`, `5 January payments`, and `Company,Supplier payments` above `Acme,5`, differ from `Studio 54 payments`, `7 Eleven Payments`, a date, and `Report,Supplier payments` above `Branch,5` only in what their words mean.
The words that take a number (`Vendor`, `Flat`, `Project`, any firm's name) are an open set, so a rule for these forms refuses ordinary titles. `Account,1814,Total salaries` stays an account's number for the same reason.

**Tests.** `TestTitleCountWithoutASeparatorShowsALostRow`, `TestTitleSumWithoutASeparatorOrAfterAPeriodKeyShowsALostRow`, `TestTitleNameWithANumberBesideANounIsNoControl`.

## A count beside a sum, and commas between cells

A model tester found both.

**How it showed.** A cut file was paid below `Supplier payments,5,3600.00`, `Payments: 5 Amount: 3600.00`, `# 5 payments` or `5 rows exported`. A whole file was refused below `Total for December 2026,3600.00` or `Total,3600.00,120 payments`, even with `--control-total`.

**Cause.** A number after a noun had to end its cell, and the text around a count came from short lists. Two cells were read as one number.

**Fix.** `title_value_lists.go` grades the amount in a list of values after a noun as a probable identifier, and more text may surround a count. `title_joined_cells.go` accepts the sum beside a year or the row count where the comma cannot be inside a number. If only some reading of the commas matches, `--control-total` decides.
A day, an identifier or the row count between a label and its amount is ambiguous. `Total: 3,600` can be a sum. `Header rows: 1`, `Max rows: 5000` and `(< 10000.00 USD)` are no controls.

**Comparison** with b260c2c: 3,866 titles from the tests, the testers' scripts and a generator, plain and padded, above six tables. A refusal became a payment only where the title states the exact sum, or is one of those three settings.

**Cost.** `Supplier payments: 17 (draft)` needs another control above fewer than 17 rows. `Batch,17,120 payments`, `Payroll,Jan 8,120 payments` and `Supplier payments 3,600` still need one: each is also the title of a cut file of 17,120, 8,120 or 3,600 rows.

**Open** (`title-count-read-as-name`). `5 payments awaiting release`, `Supplier payments,5,3600` and `Supplier payments,London,3600.00` have the forms of `50 records per page`, of two identifiers and of `Supplier payments,Balance,50000.00`.

**Tests.** `title_value_lists_test.go`, `title_joined_cells_test.go`.
