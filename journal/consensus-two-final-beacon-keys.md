# Two beacon keys are final (open with a cheater)

Script: `consensus-two-final-beacon-keys`, by a model tester.

**How it showed.** Ten honest firms. Seven confirmed a result without a late deal, and the seventh confirmation was still in transit when the deal reached the others. They ran `finalize` again, and `status` exited with 0 for two hashes.

**Cause.** `finalize` signed a second confirmation whatever could still become of the first.

**Fix.** It refuses while the firms that confirmed the first result, and those that may have, are a quorum, and it names the latter. Among honest firms a late file only adds deals, so a firm that has confirmed a result
with a further deal will never confirm the first. A result that a complaint has voided is replaced as before.

**Cost.** After a split, the firms that have not confirmed must run `finalize` first, or be named with `--absent`.

**What remains.** A cheater that confirms both results, or voids one by a complaint, and shows different firms different files, can still make two results final. Only firms that never confirm twice exclude that.
Then one cheater could block every ceremony, by giving its deal to half of the firms first, and victims of a late invalid deal could not replace the result. Both properties together need the further rounds of a
consensus protocol, each a manual exchange of files; that was not built. The firms' comparison of the hash detects it before a start, and a governance proposal names one key.

**Tests.** `TestDelayedConfirmationLeavesOneFinalResult`, `TestFirmsConfirmAgainOnceTheirFirstResultCannotBecomeFinal`. Expected to fail: `TestCheaterWithTwoConfirmationsLeavesOneFinalResult`.
