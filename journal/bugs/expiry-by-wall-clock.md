# A proposal's expiry came from the wall clock

A model found it by reading; it has no script. After ledger time has jumped ahead by more than `--valid-for`, a new proposal was already expired.

**Cause.** `governance propose` and `propose-activation` added the validity to the local clock.

**Fix.** They count from ledger time if that is later, as the Go client does.

**Not changed.** `group create` is offline, so it has no ledger time; after such a jump it needs a longer `--expiry`. Its group is then `expired`, which is true and final, because ledger time never goes back.
A connector's deadline is an instant that the message states, and the ledger enforces it, so moving it would settle a payment after its deadline.

**Cost.** One read of the status.

**Test.** `TestProposalIsValidFromALedgerTimeThatIsAhead`.
