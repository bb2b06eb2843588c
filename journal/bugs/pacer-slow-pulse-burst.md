# A slow pulse began with a burst that filled a short queue

Found by repeated runs of `TestSendingRateAfterAChange`, whose case with a short queue failed 1 of 203. Its limits and seed are unchanged.

**Cause.** A slow pulse leaves at 1.4 times the rate, and its overflow divides the rate by 1.4. But it began with the peak limiter's burst of 11 ms, which filled the queue of 10 ms. On a link of 70 MB/s,
pulses therefore overflowed from a rate of about 55, which the link carries well, and the rate fell to 40.

**Fix.** A slow pulse starts without that burst. Only rates from about 63 then overflow.

| | Before | After |
| --- | --- | --- |
| Lowest rate in traces of 16 s | 39.5 MB/s in 12 | 45.2 MB/s in 24 |
| Failed runs | 1 of 150 | 0 of 390 |

**Cost.** Behind a short queue, the first slow pulse raises the rate to 54 MB/s instead of 62, and a second one follows.

The rate could still rise to twice the link's there; see pacer-noisy-pulse.md.

**Test.** `TestSlowPulseStartsWithoutABurst`.
