# A future payment date in a title was ignored

**Found by** a model tester. A file below `Payment date: 2027-02-14 09:00 UTC` or `Value date: 15 February` was paid at once. Release 0.4 refused it.

**Cause.** `checkDate` accepted a labelled value for which it had no reading.

**Fix.** A labelled value with a digit and no reading refuses the file, and the error quotes it (`title_dates.go`). So that past dates keep working, a zone, words, a second date and a last number are read.

**Cost.** A past date without a year, such as `Value date: 5 January`, is refused, as in 0.4. A value without a digit, such as `next Friday`, stays text.

**Test.** `TestNoSpellingOfAFuturePaymentDateIsPaid`.
