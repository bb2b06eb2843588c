# The extension outlasts a partition

Script: `consensus-extension-outlasts-partition`, by a model tester. It was a regression from the fix in known-slow-quorum-halt.md.

**How it showed.** A needed validator had a 5 s `fsync` for 70 s, and was then cut off for 8 s. With everything healthy again, no block came for 45 s.

**Cause.** The partition lost the period's proposals, so it could only time out, and that waited for the extension that the slow disk had left. No validator had restarted or missed a period, so none announced a return.

**Fix.** A period in which a quorum is silent loses the measured part of its extension. So does the first period of the next round, whose proposals overlap the end of this one: without that, the script still failed. The estimate stays, for a validator that is still slow. The fixed extension of periods 4, 8 and so on stays too, so
a validator that is silent again and again still meets a period that is long enough.

**Cost.** A slow quorum loses up to two periods to each outage. For an outage under about 4 s, see consensus-extension-outlasts-short-partition.md.

**Test.** `TestOutageEndsTheExtensionOfItsPeriod`.
