# A command exited with 1 after paying, or with 0 after losing its output

A model tester found it. In `clients-json-write-error-exit-1`, a settled transfer gave "nothing was sent" on a full disk, without its ID. In `clients-text-write-error-exit-0`, `account list` and `firm report` exited with 0.

**Cause.** The error of JSON output had no exit status, and that of text output was dropped.

**Fix.** A payment whose outcome cannot be written exits with 5 and names its ID. `cli.ExecuteContext` fails any command after a failed write to standard output.

**Cost.** None.

**Tests.** `TestLostOutputIsNeitherSuccessNorNothingSent`.
