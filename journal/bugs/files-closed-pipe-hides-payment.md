# A closed pipe hid a settled transfer

- **Found by** a model tester, in `files-closed-pipe-hides-payment`.
- **How it showed.** `transfer send --json` into a pipe without a reader paid, died of SIGPIPE, and printed its ID nowhere.
- **Cause.** Go ends a process whose write to standard output gets `EPIPE`, so the command never saw the error.
- **Fix.** Every command that signs ignores SIGPIPE. A payment then exits with 5, and names its ID on standard error.
- **Cost.** None. Commands that only read still end quietly, as in `| head`.
- **Test.** `TestPaymentIntoAClosedPipeNamesItsID`.
