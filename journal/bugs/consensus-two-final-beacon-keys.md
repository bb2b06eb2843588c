# Two beacon keys were final

Script: `consensus-two-final-beacon-keys`, by a model tester.

**How it showed.** Ten honest firms. Seven confirmed a result without a late deal, and the seventh confirmation was still in transit when the deal reached the others. They ran `finalize` again, and `status` exited with 0 for two hashes.

**Cause.** A quorum of confirmations was final, but a firm could confirm again. A first fix refused that while the first result could still reach a quorum. It believed every other firm's confirmation, so one cheater that confirmed both results defeated it.

| Option | Verdict |
| --- | --- |
| Never confirm twice | Safe, but one late deal or complaint can block every ceremony |
| Always a further step, in which each firm commits once | Safe, but every launch needs another exchange, and existing scripts fail |
| **That step only unless every dealer agrees at once** | Chosen |

**Fix.** A confirmation has a stage: first, replacement or commit. A firm signs one first confirmation and one commit, and keeps them in its own directory, because an exchange directory may lack them. A result is final with a quorum of
commits, or with a quorum of first confirmations that includes every dealer that is not a proven cheater or declared absent. Two quorums of one stage share an honest firm. If a result is final by first confirmations,
each of its dealers with another first confirmation is faulty. So a firm leaves its first result only once such dealers and the known faulty firms hold a third of stake, or a quorum has another first result.
Until then, an undisputed result with a third of stake prevails, so that the other firms join it.

**Cost.**

- If a dealer does not confirm, or confirms another result first, the firms run `finalize` once more. The script's first result is therefore no longer final, and it stops in its setup.
- Excluding a silent dealer after most firms have confirmed needs `--absent`. Without that, its accusers cannot be told from cheaters that have shown it a final result.
- Commits can split, where two results were final before. The firms must then start a new ceremony.
- For a ceremony that 6024621 completed without every dealer's confirmation, `status` now exits with 1. Its key stays in use, and shares can be recovered.
- 6024621 ignores the files of the two new stages, and its `status` keeps the old rule.

**A regression,** found by a model tester: `finalize` created `confirmations/` first, so it recovered no shares into a read-only `--firm-dir` with writable key directories. It now creates it only when it confirms, after it has stored them.

**Tests.** `TestCheaterWithTwoConfirmationsLeavesOneFinalResult`, `TestNoDeliveryOrderGivesTwoFinalResults`, `TestEverySplitEndsWithAFinalResult`, `TestFirmsCommitToOneResultWithoutEveryDealer`, and dkg/precedence_test.go. [changed-tests.md](../measurements/changed-tests.md) has their mutations.
