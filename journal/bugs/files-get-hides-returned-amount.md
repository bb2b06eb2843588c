# A failed read counted as an answer

- **Found by** a model tester, in `files-get-hides-returned-amount`, and by its reading.
- **How it showed.** At a validator that was catching up, `transfer get` showed a partly returned transfer without its returns. A repeated `transfer send --id` or file exited with 1 if only the read of the encryption keys failed.
- **Cause.** The first error was discarded, and the second counted as invalid input.
- **Fix.** The line is `returned   unknown`, with the cause. The other commands exit with 5, and `--id` does too if the validator has the ID pending.
- **Cost.** None.
- **Test.** `TestFailedSecondaryReadIsNotTakenForAnAnswer`.
