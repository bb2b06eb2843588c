# A return of an archived payment blocked the incoming payments

Found by a model's reading.

**Symptom.** While the original of a received pacs.004 could not be read, every page with that return got status 503. So the payments before it and after it were not delivered either.

**Cause.** Since [the comparison of every return](connector-return-misstates-original.md), each needed its original, and any failed read failed its page.

**Fix.** A message with its original's key is delivered, and says that it was not compared. A page waits for at most one such read of 5 s. It ends before a return that needs its original.

**Cost.** That note is absent when the page is read again after the outage.

**Limit.** As in 6024621, a pacs.004 without the key still waits for the archive, because only the original shows that the message is about it. So does a return without a message on the ISO 20022 routes, whose entry has the
original's references. Delivering either without them would lose data for a reader that passes each cursor once. The return's transaction has a copy of the original, but no route of the API shows it to a firm.

**Test.** `TestUnreadableOriginalHoldsOnlyAReturnThatNeedsIt`.
