# A payer's pacs.004 could misstate its original

Found by a model tester. It was a lead from reading, and has no script.

**Symptom.** A return with its original's UETR, and another `EndToEndId` or amount, reached the firm without `details_error`.

**Cause.** `checkDeliveredMessage` compared nothing else once the key matched.

**Fix.** It always compares, and names the element. The message is kept, because ec07d0b settled such returns.

**Cost.** One lookup for each return that is read.

**Test.** `TestReturnThatMisstatesItsOriginalHasAnError`.
