# A repeated return or file exited with 1 although an earlier run had paid

- **Found by** a model tester, in `files-return-retry-exits-1`. A model's reading found the same in payment files.
- **How it showed.** After exit status 5, the advised repetition found the validator still down, and exited with 1: "nothing was sent".
- **Cause.** Both read the ledger before they send, and a failure of that read counted as invalid input.
- **Fix.** With `--id`, a return exits with 5 unless the validator says that the original cannot be returned. A file exits with 5 if it cannot look up its rows, or is interrupted while it waits for an earlier run.
- **Cost.** The first run of a file exits with 5 too if `--node` or its access key is wrong.
- **Changed checks.** `TestEditedRowWaitsForItsRetryInFlight`, `TestChangedFileIsPaidOnceAfterItsRecordIsLost` and the promise check expected 1 for such a file.
- **Test.** `TestRefusedConnectionDoesNotDenyAnEarlierPayment`.

A model tester then found that the repetition still exited with 1 at a validator that had just been cut off, and lacked the original (`files-return-retry-exits-1-at-lagging-validator`).
`not_found`, `forbidden` and `pending` hold only at one validator's height, so with `--id` they now give 5 too. A marker would prove the height, but the command learns from the original which firm signs.
The cost is that a first run with `--id` and a mistyped original gets 5; its message names that cause. Test: `TestLaggingValidatorDoesNotDenyAnEarlierReturn`.

A model's reading found the same in `transfer send --id` and `transfer return --id` with a reference: a validator that lacked a newly published encryption key gave status 1 for a settled ID.
A missing key is an ordinary mistake, which should keep status 1, so the command certifies a marker and reads the keys again. It exits with 5 if the marker fails.
The cost is one marker and one block of latency before that refusal. Test: `TestValidatorThatLacksAPublishedKeyDoesNotDenyAnEarlierPayment`.
