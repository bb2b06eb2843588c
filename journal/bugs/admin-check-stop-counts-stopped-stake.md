# `check-stop` counted the stake that it was asked to stop

**Symptom.** An inventory listed another firm's validator with 40% of stake. Its stop was called safe, with 100% remaining. A model tester found it.

**Cause.** The check dropped the firm's own stopped validators by omission, and never subtracted a stopped node's ID.

**Fix.** It subtracts every stopped node's validator. It costs nothing.

**Test.** `TestStopDecision`.

The same tester read that the check also let the only validator with the firm's beacon shares stop. The diagnosis now has `beacon.shares_missing`, and the check refuses that stop.
