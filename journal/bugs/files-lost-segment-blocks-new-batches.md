# One unreadable segment blocked every new batch

- **Found by** a model tester, with `files-lost-segment-blocks-new-batches`. It was a regression of the search without a clock.
- **How it showed.** A busy firm's new file without `id` exited with 5 on every run, also with `--new-rows`.
- **Cause.** A validator that reaches an unreadable block after status 200 aborts the statement. That error has no code, and `--new-rows` skips only `unavailable`.
- **Fix.** After a break, the search requests the range after the last entry, while that makes progress. If the validator answers `unavailable`, that is the cause. Any other break still ends the run.
- **Test.** `TestStatementThatBreaksOffAtUnavailableHistoryCanBeConfirmed`.
