# A flood made a validator refuse a quiet firm

- **Found by** CI's promise check, once: a firm that did not flood got two 429s, with 8,217 bytes waiting and a share of 5,965.
- **Cause.** The accepted backlog was a second of the sender's rate, with no lower bound. That run kept no gauges, so why the rate was 6 kB/s is unknown.
- **Fix.** A firm may always have its weight's part of 5.5 MB waiting, and at least 128 KiB.
- **Test.** `TestAdmissionOfAFirmWithinItsGuaranteeIgnoresTheRateAndAFlood` was refused at 1,000 bytes without the fix.
