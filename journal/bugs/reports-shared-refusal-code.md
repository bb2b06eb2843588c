# A valid Send got the refusal code of another call

A model tester found it. In `reports-shared-refusal-code`, a valid transfer whose context ended during a refusal of its shared transaction got `unknown_credit_account`.

**Cause.** One transfer's refusal became the last cause of the whole bundle, and a cancelled call takes its code from that cause.

**Fix.** The cause has a code only in a submission of one transfer.

**Cost.** None.

**Tests.** `TestCancelledCallDoesNotGetAnotherTransfersCode`.
