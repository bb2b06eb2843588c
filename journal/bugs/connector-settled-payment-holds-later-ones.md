# A settled payment held the rest of its retry

Found by a model tester. Script: `connector-settled-payment-holds-later-ones`.

**Symptom.** Behind a pending payment, a retry left a covered payment pending for ever.

**Cause.** The new check of the funds counted a payment that the balance already reflected.

**Fix.** A payment that the funds do not cover is looked up first, and the sequence goes on if it has an outcome.

**Cost.** One lookup for each such payment.

**Test.** `TestSettledPaymentDoesNotHoldTheRestOfItsRetry`.
