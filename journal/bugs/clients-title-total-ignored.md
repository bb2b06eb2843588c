# Totals and dates in title lines were ignored

A model tester found it. In `clients-title-total-ignored`, eight ordinary titles with a wrong total or a future date were paid. `clients-control-total-admits-cut-account` showed that a total admitted a file that was cut inside its credit account.

**Cause.** A line that did not match one pattern passed as prose. A total cleared every doubt about an unterminated last line.

**Fix.** After a label, every number must match, and a payment date must be readable; otherwise the file is refused. A total confirms an unterminated line only if it ends in the amount.

**Cost.** Some titles that only resemble a control are refused, with their line.

**Tests.** `TestLabeledTitleIsHonoredOrRefused`, `TestTotalDoesNotConfirmAnotherLastColumn`.
