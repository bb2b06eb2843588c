# The promise check reached `rate_limited` only on a fast host

CI found it: on a busy host, "each rule accepts a real history" failed because no request was `rate_limited`.

**Cause.** Two triggers raced a refill. The flood signs 400 transactions that expire in 12 s before it sends one, and an expired one costs no allowance.
The thief's four requests had to follow each other within a second, and the revocation had to follow as fast.

**Fix.** The thief sends the headers of 100 requests, waits until the validator has asked for each body, and only then sends the bodies. That overdraws the
rate by 200 s at any speed. After the first flood, `exhaustAllowance` sends transactions of 1,024 transfers, each as soon as it is signed, until one is refused.
It needs one transaction in two seconds. The revocation is signed when it is sent, because it could expire while the flood was signed. The flood itself, the rules and their limits are unchanged.

**Test.** `promise-check/rules.test.ts`.
