# A corrected file was refused far below the search's limit

A model tester found it. With 20,000 rejected rows and 7,000 other payments, a corrected file without its record was refused for "too many other payments".

**Cause.** The search tried one spare counter for each unpaid row on each other debit, and gave up above 2^27 IDs.

**Fix.** A row that the last version's runs got rejected was in that version under a known ID, so it needs no spare counter. The bound remains for rows that were deleted or never certified, and payments.md states it.

**Cost.** None.

**Test.** `TestRejectedRowsDoNotExhaustTheSearch`.
