# A suspended run paid a row that a completed run had deleted

A model tester found it. A file without its rejected row ended with exit status 6, and a suspended `--retry-rejected` run then paid that row.

**Cause.** A run without a row to send neither waited nor certified a marker, so nothing took the ID with which the earlier run renews its own.

**Fix.** Every changed file waits and certifies a marker. If that fails, the exit status is 5. The new marker becomes the version that later files are compared with, so the search
for a deleted paid row now runs for such a file too.

**Cost.** One block for a changed file with nothing to pay, and the wait if the last run is incomplete.

**Tests.** `TestNoRowIsPaidAfterARunThatDeletedIt`, `TestDeletedPaidRowIsFoundWithoutTheRecord`.
