# The extension outlasts a short partition

Script: `consensus-extension-outlasts-short-partition`, by a model tester. It is a regression from the fix in known-slow-quorum-halt.md. **Open.**

**How it showed.** A needed validator had a 5 s `fsync` for 70 s, and was then cut off for 3 s. With everything healthy again, no block came for 66 s. 6024621 resumes at once.

**Cause.** The partition lost the period's proposals or committee votes, which nobody sends again. It was too short to count as an outage, and a slow disk raises no probed round trip, so no rule ended the extension.

**Test.** `TestLedgerResumesAfterASlowDiskAndAShortPartition`, expected to fail.
