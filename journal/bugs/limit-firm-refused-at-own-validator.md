# A firm within its share is refused at its own validator

- **Found by** a model tester, on real processes.
- **Symptom.** Beside another firm's flood of the links, a firm at 60% of its share had 40% of its transactions refused.
- **Cause.** The weights applied twice: the sender had its own firm's weight, and its queue divided that among all waiting firms by weight again.
- **Fix.** The own firm has its part of the capacity first, up to 90% of what the validator sends ([classes](../decisions/traffic-classes.md)). Nothing is refused now.
- **Test.** `TestOwnFirmKeepsItsShareOfTheQueueBesideALargerFirm`.
- **Cost.** A large firm at a small firm's busy validator gets 10 to 50% of its rate, where it had most of it.
