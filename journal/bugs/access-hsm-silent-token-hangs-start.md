# A silent token hung the start

**Found by** a model tester. A connector and a command printed nothing, and ignored SIGTERM and `--timeout`. A model's reading added two faults of the login.

**Cause.** Only a signature had a timeout. Every new session also logged in under one mutex, so a login that never returned blocked all. Only the running process remembered a wrong PIN.

**Fix.** Opening, reading and generating a key end after 20 s, and a paying command's also at a signal or `--timeout` (`timeout.go`).
A session of a process that is logged in needs no login, and a PIN that has been correct may pass one login that hangs. A file in the user's cache directory records a salted digest of each wrong PIN (`login.go`).

**Rejected.** Trying no PIN while the token reports `CKF_USER_PIN_COUNT_LOW`. Anybody's typing error would stop every restart, and the tokens that lack `CKF_USER_PIN_FINAL_TRY` lack that flag too.

**Limit.** A process without a lasting cache directory, on a token that does not report its last attempt, can still lock it if it is restarted after status 77.

**Cost.** About 30 ms for the first login. If a token gets a PIN that was wrong before, the error names the file to delete.

**Tests.** `TestSilentTokenEndsEveryCall`, `TestLoginThatNeverReturnsBlocksNoOther`, `TestWrongPINIsNotTriedAgainAfterARestart`.
