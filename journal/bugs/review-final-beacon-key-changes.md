# A final beacon key changes

Script: `review-final-beacon-key-changes`, by a model tester.

**How it showed.** `genesis status` exited with 0. Two firms that had missed the ceremony then complained about a deal, and a second genesis hash became final.

**Cause.** Finality counts absent and cheating firms toward the faulty third, and later messages could take a firm out of that count. A review ended an absence. Likewise a dealer's second deal hid its
false accusers, and a second answer hid its invalid one.

**Fix.** A firm without a deal in the result is absent for good, and a cheater is one that any pair of signed messages convicts. Neither counts as a holder of shares, whatever it confirms.

**Cost.** A firm whose deal is late or withheld now uses up the faulty third even if its review arrives, so the firms must contact each one that `status` names. `--absent` is
not part of the exchanged files: a result that was final only with it needs it in every later `status` and `finalize`.

**Test.** `TestLateFirmsDoNotChangeAFinalResult`.
