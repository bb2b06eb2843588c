# Through a fallback, an instant payment settled without its payee's answer

Found by a model tester.

**Symptom.** While a connector's own validator was down, a payee opted in. Instant payments to it still settled as plain transfers.

**Cause.** `ConfirmKeys` renewed the registry's age after comparing only the encryption keys, and `AnswersInstantPayments` used an old registry after a failed read.

**Fix.** The comparison covers the flag, and an old registry is an error. Such a payment is `PDNG` until a `--node` confirms the change.

**Rejected option.** Believing the fallback would let another firm's validator turn payments into reservations that nobody answers, which end in a final `RJCT`.

**Cost.** During that outage, instant payments to a firm that changes its flag wait.

**Test.** `TestFallbackCarriesNoInstantPaymentOnAnOutdatedRegistry`.
