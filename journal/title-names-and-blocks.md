# Titles: names were refused, and some totals and dates were ignored

A model's reading found the first, and a model tester the others (`files-title-total-ignored`, `files-title-date-ignored`).

**How it showed.** Of 68 valid titles, 23 were refused, such as `TotalEnergies payroll 2027` and `Total Quality Logistics, LLC`; 6024621 accepts 19 of those. Of 44 that contradict their file, 29 were ignored: `Date,15-Feb-28`, `3 payments, total 1314.50`, or `Company,Record count,Control total` above its values.

**Cause.** After a leading label, only plain words counted as a name. Each line was read alone, and only from its label on. `Date` was no label, and dates with `Feb.` or a time had no pattern.

**Fix.** A label that continues with other words is a name unless a number remains once periods and years are removed. A line of labels is joined with the values below it. `Payments: 3` and `3 payments, total` are counts. More labels and forms of dates are read.

Three fixes by new patterns had each left other forms, so the last rule fails closed (`title_leftovers.go`). Any number but a year that shares a cell with a control word, or stands in the next cell or below it, must be the sum or the count. A short date in the next five years is refused after any text but a few labels, such as `Sort code`.

A second model tester then found both directions again (`files-title-block-total-ignored`, `files-ordinary-title-refused`): blocks with a signed value, a rule line or aligned columns were ignored, and sort codes, `Batch 17 total` and key-value lines were refused. Any value with a digit below a label now counts, under any delimiter, but only in the next line unless each line names a currency. A sort code is no date after its label or before an account number. The first version of those exceptions was too wide (`files-title-count-and-date-ignored`), so each now names what it exempts.

A model tester found six more ignored forms and eight refused ones (`files-title-total-still-ignored`, `files-identifier-in-title-refused`). A number such as 2026 below `Total` or `Sum of amount` is now an amount, a currency may accompany a number before its label, and a description that ends in `run` is no key. An identifier before a label that has its own number, as in `Account 4711 total: 1314.50`, is not compared.

**Cost.** `Batch 17 total` without a further number is refused, because 17 can be the total. `Type,Payments` above `Company,5` is read as keys and values, not as a count. A whole total from 2000 up to next year, after two words and without a colon, currency or decimals, passes as a year. With one word (`TotalEnergies 2027`, like `TotalSalaries 2027`) the title is refused. So is `Payroll for TotalEnergies London 12`, a table of subtotals, and `Date: 05/01/27` while any reading of it is in the future.

**Test.** `TestRealisticTitleIsAcceptedUnlessItContradictsTheRows`. `TestTitleControlThatLooksLikeAnIdentifierOrYearIsCompared` is expected to fail (`title-control-read-as-identifier`): its titles differ from ordinary ones without a control only in the number, so no rule can refuse the first and accept the second.

**Later finds** by a model tester. `3600.00,Grand total` and `Account 3600 total 2 payments` were ignored (`files-title-label-after-total-ignored`); both are now compared, and are samples of `TestRealisticTitleIsAcceptedUnlessItContradictsTheRows`.
`files-key-value-title-refused` is open: `Type,Payments` above `Settlement account,4711`, and `Batch 17 total, count 2, sum 1314.50`, have the forms of titles whose number is a control, so they are refused, although 6024621 paid them.
Accepting them would pay a cut file under the other reading. `TestTitleIdentifierThatLooksLikeAControlIsAccepted` is expected to fail.
