# One unreadable sector stopped every start

**Found by** a model tester.

**Symptom.** With EIO for one old page of the log, `ids/keys` or `changes/chunks`, the validator's own repair ended the process, again after each start.

**Cause.** A repair writes a part of the page. The kernel reads the page first, so the write fails, and a failed write is fatal.

**Fix.** All three write through `store.WriteAt`. After EIO it reads the write's first and last page, and overwrites one that gives EIO with zeros. The page's other records were unreadable before, and are now ordinary damage. Any other failed write stays fatal.

**A failed attempt** stopped the zeros at the end of the file. The kernel then still read the page, and a split table has no size. The script showed that, and the unit test's model did not.

**Tests.** `TestWriteOverABadSectorKeepsEveryReadableByte`, `TestFailedWriteOfAReadablePageStaysFatal`.
