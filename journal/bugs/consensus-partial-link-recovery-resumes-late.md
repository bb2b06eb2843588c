# The extension outlasts a link's partial recovery

Script: `consensus-partial-link-recovery-resumes-late`, by a model tester.

**How it showed.** A needed validator's delay fell from 4 s to 0.55 s each way. The next five blocks took up to 60 s.

**Cause.** In most simulated failures, the slow validator had timed out and so could not commit. The others waited for its commit, through the extension of the slow phase. The probes end it only if the round trip falls to an eighth.

**Fix.** After its ordinary timeout, a period loses its measured extension once the stake that can still commit is no quorum. That excludes validators that timed out without a commit vote, and those that have sent
nothing in the 30 s since a probe. Faulty stake under a third cannot cause this alone. With the other rules of consensus-extension-outlasts-short-partition.md, which has the cost, 19 of 160 recovery times gave no block in 30 s before, and none after.

**Limits, by reading.** A validator that stopped counts as absent only 30 s after the next probe. In a large network, collectors see the timeout votes first, and the others follow their partial quorum.

**Test.** `TestLedgerResumesAfterAPartialLinkRecovery`.
