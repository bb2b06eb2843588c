# An expired resubmission stayed pending in the console

A model tester found it in the fix of console-answers.md, with `console-expired-resubmission-stays-pending`. A resubmission's marker got a position, and its attempt then missed the message's deadline.
The connector answered `RJCT`, and the console "pending" for ever.

**Cause.** The console took a marker without an attempt as pending. The deadline is encrypted, so it cannot tell the two cases apart.

**Fix.** It says that the status is unknown, and why, and searches again for each block. There is no cost. **Test:** "shows the latest attempt of a resubmitted message" in `answers.test.ts`.
