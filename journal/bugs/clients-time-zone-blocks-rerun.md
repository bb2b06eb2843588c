# An unchanged file was refused in another time zone

A model tester found it. In `clients-time-zone-blocks-rerun`, a row that was paid on its date in UTC+1 counted as paid early in UTC.

**Cause.** `checkDates` allowed only 5 minutes between the payment and the local date.

**Fix.** If the marker shows the same rows and days, it allows the 26 hours between any two zones.

**Cost.** None.

**Tests.** `TestUnchangedFileIsAcceptedInAnotherTimeZone`.
