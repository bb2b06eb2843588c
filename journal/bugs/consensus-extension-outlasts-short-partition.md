# The extension outlasts a short partition

Script: `consensus-extension-outlasts-short-partition`, by a model tester. It is a regression from the fix in known-slow-quorum-halt.md.

**How it showed.** A needed validator had a 5 s `fsync` for 70 s, and was then cut off for 3 s. With everything healthy again, no block came for 66 s. 6024621 resumes at once.

**Cause.** The partition lost the period's proposals or committee votes, which nobody sends again. It was too short to count as an outage, and a slow disk raises no probed round trip, so no rule ended the extension.

**Fix.** Three rules read only the period's own votes, so they need not detect a recovery. None signs anything new or lengthens a timer, and no message format changes.

1. From the ordinary timeout on, a validator without a committee quorum resends its priority and committee votes every 2 s.
2. A partition also splits the committee, and the last step waited for half the extension. It now waits an ordinary timeout from when the step before has the seats for a quorum, over all blocks.
3. A period that no quorum can commit loses its measured extension: see consensus-partial-link-recovery-resumes-late.md.

In the simulator, 9 of 160 partition times gave no block in 14 s before, and none after. Without rule 2's timeout, the slow validator voted before it had seen the leading proposal, and `TestLastStepJoinsTheLeadingProposal` failed.

**Cost.** A quorum that stays slow needs a second period more often, which now ends sooner. Over 100 seeds for each case:

| Slow validator | Rounds with a second period, before and after | Mean interval |
| --- | --- | --- |
| 2 s of delay, withholds batches | 4.8%, 6.6% | 6.8 s, 6.8 s |
| 2 s of delay, with false timeouts from another | 5.1%, 5.8% | 5.8 s, 6.0 s |
| 3 s of jitter | 12.5%, 11.7% | 4.5 s, 4.3 s |
| 5 s for each execution | 0.8%, 1.4% | 5.6 s, 5.3 s |

`TestLastStepJoinsTheLeadingProposal` has the first case, and was then at its limit of 5%: 22 of 442 rounds, against 16 of 448.
The longest gap of `known-slow-quorum-halt` was 28 to 32 s in three runs on a busy host. Earlier runs had 14 to 40 s, the last two 20 s, and its limit is 45 s.
That was variance: in runs side by side, the gap was 24 to 34 s before this fix and 15 to 34 s after it, 12 times each.

**Limits, by reading.** A validator that is short of CPU time resends nothing. For a last step that splits too, see consensus-split-last-step-waits-out-extension.md.

**Test.** `TestLedgerResumesAfterASlowDiskAndAShortPartition`.
