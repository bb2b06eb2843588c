# A read gave up before it had tried a working validator

- **Found by** a model tester, in `files-feed-ends-at-untrusted-standby`, and by its reading.
- **How it showed.** `transfer feed --follow` ended with its standby's certificate error when the working validator restarted. After one failed pass, a read took the first stale answer. `verify receipt` exited with 1 if its first `--node` was behind.
- **Cause.** The first two conditions only asked whether every URL had ever had an attempt. The receipt's request stated no height.
- **Fix.** A wrong certificate, scheme or network is final only at every validator in a row. A stale answer is taken at the end of a pass. `verify receipt` sends `min_height`.
- **Cost.** A read with one misconfigured and one stopped validator retries up to its limit. A receipt of a block that no validator has is answered a few seconds later.
- **Tests.** `TestReadTriesTheOtherValidatorInEveryPass`, `TestReceiptIsConfirmedByTheValidatorThatHasItsBlock`.
