# A transfer settles after its expiry by the wall clock: the validator's side

Script: `core-expired-transfer-settles-after-halt`, by a model tester.

**How it showed.** A block with the transfer was prepared as a one-way partition began. It was certified after the heal, 87 s after the transfer's expiry.

**Cause.** A block with a prepare quorum may have a commit quorum that only some validators have seen, and one of them may have answered `settled`. The others cannot tell, so they must certify that
block and no other. No rule, in any protocol version, can bound the time between a transfer's settlement and the moment at which the last validator learns of it.

**Fix.** The validator is right: it reports `expired` only by ledger time, and the block's timestamp is before the expiry. The documents now say that no wall clock shows that a transfer can no longer settle.
The script demanded the impossible, and its replacement checks that nothing calls the transfer expired or absent during the halt, and that it settles only in a block dated by its expiry.

**Test.** `TestOldBlockIsPreparedIfItIsLocked`.

**Independent review**, by a model reviewer that wrote neither script. Replacing the script was right. After the heal, 43% of stake reports the lock and 57% does not. Either validator
of the 57% has under a third of stake, so it could be faulty and have completed a commit quorum with the 43%. Dropping the block could therefore fork the ledger. The earlier promise that
"a transfer that expired during a long halt does not settle" is thus false for a prepared block, and stays a stated limit.

The replacement was not as strict as it could be. It passed if the trigger was missed and nothing settled, it accepted `pending` for any reason, and it compared only the positions of settled answers.
`core-expired-transfer-settles-after-halt-strict` treats a missed trigger as a setup error, requires a ledger time past the expiry with `pending` or `expired`, and compares the status too.
`pending` is correct in the control, because `--id` may repeat an earlier signature with a later expiry. Both copies pass, with and without `--control`.
