# Submit refused a transfer and then settled it

A model tester found it. In `clients-submit-refusal-then-settles`, one transaction had a new ID and one with an unknown outcome. The new one was reported as refused, and settled when the transaction was repeated for the other.

**Cause.** Refusals were decided for each ID, but a transaction is sent whole. A hedge between two lines of one response, or a misconfigured endpoint, could do the same to a bundle of `Send`.

**Fix.** A refusal that depends on the validator's state waits until its transaction has no open request. `applyRefusals` then withdraws a bundle, and refuses any other transaction whole or not at all.

**Cost.** In such a mixed transaction, the new transfer waits for a position or the expiry.

**Tests.** `TestSubmitRefusesNoTransferOfATransactionThatItRepeats`, and the model `TestNoTransferThatWasReportedAsUnpaidSettles`.
