# Every transfer expired after a jump of ledger time

A model reviewer took it from [ledger-time.md](../decisions/ledger-time.md). Once ledger time was ahead by more than the expiry, every transfer expired on arrival until real time caught up. A client whose clock is slow had the same result.

**Cause.** The Go client computed the expiry from its own clock only.

**Fix.** It counts from the later of its clock and the latest ledger time that its own validators reported. `Send`, `SendReturn` and `SendOperation` sign again if their first attempt expires within `Config.Expiry` of real time. The time is not extrapolated: after a jump, ledger time advances by 1 ms a block.

**Cost.** One more round trip after a jump. Such a transfer stays valid until ledger time passes its expiry, which can take as long as the jump. The expiry of a group or proposal is part of what its firms sign, so it must be chosen long enough.

**Tests.** `TestTransfersSettleWhileLedgerTimeIsAhead`.
