# A dry run found funds in a closed account

A model tester found it. In `clients-closed-account-shows-funds`, `--dry-run` passed a row that the ledger then rejected.

**Cause.** A closed account keeps its credit limit, and the check ignored that it was closed. It also ignored a suspension of the paying firm.

**Fix.** Both fail the dry run.

**Cost.** One read of the registry.

**Tests.** The end of `TestClosingContinuesWithThePrintedID`, and `TestDryRunFailsForASuspendedFirm`.

**The connector** showed the credit limit of such an account as `available`. It is now 0 for a closed account or a suspended firm, which costs a read of the registry for each new height at which accounts are read.
`TestClosedAccountHasNoAvailableFunds` and `TestSuspendedFirmHasNoAvailableFunds` show it.
