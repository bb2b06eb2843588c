# A transfer settles after its expiry by the wall clock: the validator's side

Script: `core-expired-transfer-settles-after-halt`, by a model tester.

**How it showed.** A block with the transfer was prepared as a one-way partition began. It was certified after the heal, 87 s after the transfer's expiry.

**Cause.** A block with a prepare quorum may have a commit quorum that only some validators have seen, and one of them may have answered `settled`. The others cannot tell, so they must certify that
block and no other. No rule, in any protocol version, can bound the time between a transfer's settlement and the moment at which the last validator learns of it.

**Fix.** The validator is right: it reports `expired` only by ledger time, and the block's timestamp is before the expiry. The documents now say that no wall clock shows that a transfer can no longer settle.
The script demanded the impossible, and its replacement checks that nothing calls the transfer expired or absent during the halt, and that it settles only in a block dated by its expiry.

**Test.** `TestOldBlockIsPreparedIfItIsLocked`.
