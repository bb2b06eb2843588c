# "Nothing was sent" for a payment that took effect

**Found by** a model tester, with `sender-queue-wait-fails-for-settled-payment`. `queue send --until 2h`, repeated as its error said, exited with 1 and then 4. `queue wait` exited with 1 for a payment that settled at once.
A model's review added an unreadable key with `--id`, `reservation wait` at a stopped validator, a rejected operation, and a killed `--json` run that had printed no ID.

**Cause.** An unclassified error had status 1, and each command repaired that separately.

**Fix.** `sendState.classifyError` sets every status. Once an ID is given or sent, an error gives 5 unless a position, a refusal of the content itself or an invalid command line proves otherwise.
A duration in `--until` is now valid with `--id`: the ID's first deadline holds, and the rest must be equal. So the advice is always the same command with `--id`.

**Rejected.** Printing the first deadline for the repetition. A script that only adds `--id` would still fail, and a killed run would need it too.

**Cost.** A wrong key or genesis path gives 5 with `--id`, a file or a group. With `--json` and without `--id`, standard error has one more line.

**Tests.** `cmd/dovetail/retry_advice_test.go` fails each request of each command in turn, and follows the advice.
