# An unread statement gave exit status 0

A model tester found it. In `clients-statement-empty-exit-0`, a load balancer closed the connection, and the command printed nothing. A lead added that a broken response did not fail over.

**Cause.** The connection's error wrapped `io.EOF`, which passed for the end of the statement.

**Fix.** A statement must reach its closing balance, or the end of its JSON value. After a broken response, `WriteStatement` requests the same range again, compares the bytes that it has written by their hash, and continues.

**Cost.** A hash of the output.

**Tests.** `TestStatementThatWasNotReadIsAnError`, `TestStatementContinuesAfterABrokenResponse`.
