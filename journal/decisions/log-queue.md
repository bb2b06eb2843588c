# One queue before the log

**Problem.** With a full pipe as standard error, a validator's monitor and its sender blocked in `slog`. A third of stake in that state turned a 3 s outage into a halt,
while `/readyz` answered 200. The connector had been patched three times for the same cause, each time at the call that a tester had hit.

| Option | Verdict |
| --- | --- |
| A goroutine or queue at each call | What the connector had. Every new log call can bring the fault back |
| A queue of `slog.Record`s, in a handler | Formats the attributes later, in another goroutine, so a mutable value races |
| A queue of formatted lines, below the handler | Chosen. One `io.Writer` for both programs; the three special cases are deleted |

The queue holds 1 MiB. The exit waits at most a second for it, and the error that ends the process goes through it too: otherwise a failed validator would never exit, and never be restarted.
The connector's audit records bypass it, because a payment must wait for its record.

**Test.** `TestValidatorWithAnUnreadLogVotesAndExits` starts a validator on a full pipe.
