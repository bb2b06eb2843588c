# Ordinary title lines with a wrong total were still ignored

A model tester found it in the fix of `clients-title-total-ignored`: a cut file was paid under `Payroll total $3,600.00`, `total_amount,3600.00` or `TotalAmount: 3600.00`.

**Cause.** A label inside a line counted only before a colon or two decimals, and labels needed word boundaries.

**Fix.** Titles are split at underscores, camel case and known compounds. Any number that follows a label, with only punctuation, a currency or a linking word between them, must match.
Times, months, house numbers and a cell such as `Batch: 17` no longer count as controls, so the correct titles that the first fix refused work again.

**Cost.** A title such as `Payroll total 2027` is ambiguous, and is refused. Labels are still a list of English and German words.

**Test.** `TestTitleControlInAnyFormIsCompared`.
