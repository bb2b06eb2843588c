# An hour or a run number was read as the year of a title date

**Found by** a model tester who attacked the fix of `sender-title-date-paid-early`. `Payment date: 15 February at 10 am` was read as 2010, and paid. `20:00 EST` was read as local time.

**Cause.** The second reading dropped all words, and took any three numbers for a date. **Fix.** A date's parts have no other word between them, and among other words its year has four digits. A zone's name other than UTC or the local one stands for UTC-12.

**Cost.** A time with such a name is due up to a day late. **Test.** `TestNoSpellingOfAFuturePaymentDateIsPaid`.
