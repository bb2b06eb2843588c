package execution

import (
	"github.com/dovetail-clearing/dovetail/internal/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// executeAgentTransfer executes authorized funding or defunding. The entry's row belongs to the agent's firm, so
// the movement gets a row of its own.
func (x *blockRun) executeAgentTransfer(entry *Entry, stored *EntryState, entryRow Row) protocol.Result {
	transfer, current := entry.GetTransfer(), x.Registry
	side, account, amount, unknownResult := SideCredit, transfer.Credit, transfer.Amount, protocol.ResultUnknownCreditAccount
	if transfer.Kind == protocol.TransferDefunding {
		side, account, amount, unknownResult = SideDebit, transfer.Debit, -transfer.Amount, protocol.ResultUnknownDebitAccount
	}
	agent, accounts := current.FindSettlementAgent(transfer.Currency), current.FindOpenAccountRange(account)
	switch {
	case accounts == nil:
		return unknownResult
	case !current.Firms[account.Firm()].CanTransfer() || !current.Firms[agent.Firm].CanTransfer():
		return protocol.ResultFirmSuspended
	case accounts.Currency != transfer.Currency:
		return protocol.ResultCurrencyMismatch
	}
	counter := getAgentCounter(transfer.Kind, transfer.Currency, x.Timestamp)
	dailyTotal, balance := x.readCounter(counter), x.getBalance(account, accounts, stored.Balances[side])
	switch {
	case transfer.Amount > min(agent.MaxAmount, agent.DailyLimit-dailyTotal):
		return protocol.ResultAgentLimitExceeded
	case side == SideDebit && !registry.CanDebit(balance, transfer.Amount, 0):
		return protocol.ResultInsufficientFunds
	case side == SideCredit && !registry.CanCredit(balance, transfer.Amount):
		return protocol.ResultBalanceOverflow
	}
	x.setBalance(account, balance+amount)
	x.setBalance(counter, dailyTotal+transfer.Amount)
	row := newAdjustmentRow(entryRow.Index, registry.Adjustment{Account: account, Amount: amount, Balance: balance + amount})
	row.BatchIndex, row.Content = entryRow.BatchIndex, entryRow.Content
	x.Rows = append(x.Rows, row)
	return protocol.ResultSettled
}

// findTransferRanges returns the ranges of the transfer's accounts by side, after the checks that need no balance.
func (x *blockRun) findTransferRanges(transfer *protocol.Transfer) (ranges [2]*protocol.AccountRange, result protocol.Result) {
	registry := x.Registry
	debit, credit := registry.FindOpenAccountRange(transfer.Debit), registry.FindOpenAccountRange(transfer.Credit)
	switch {
	case debit == nil:
		return ranges, protocol.ResultUnknownDebitAccount
	case credit == nil:
		return ranges, protocol.ResultUnknownCreditAccount
	case !registry.Firms[transfer.Debit.Firm()].CanTransfer() || !registry.Firms[transfer.Credit.Firm()].CanTransfer():
		return ranges, protocol.ResultFirmSuspended
	case debit.Currency != transfer.Currency || credit.Currency != transfer.Currency:
		return ranges, protocol.ResultCurrencyMismatch
	}
	return [2]*protocol.AccountRange{debit, credit}, protocol.ResultSettled
}

// checkBalances checks the balances, by side, that the transfer finds.
func (x *blockRun) checkBalances(transfer *protocol.Transfer, debit *protocol.AccountRange, balances [2]protocol.Amount) protocol.Result {
	if !registry.CanDebit(balances[SideDebit], transfer.Amount, x.Registry.GetCreditLimit(transfer.Debit, debit)) {
		return protocol.ResultInsufficientFunds
	}
	if !registry.CanCredit(balances[SideCredit], transfer.Amount) {
		return protocol.ResultBalanceOverflow
	}
	return protocol.ResultSettled
}

func (x *blockRun) executeTransfer(transfer *protocol.Transfer, stored *EntryState, row *Row) protocol.Result {
	ranges, result := x.findTransferRanges(transfer)
	if result != protocol.ResultSettled {
		return result
	}
	debitBalance := x.getBalance(transfer.Debit, ranges[SideDebit], stored.Balances[SideDebit])
	creditBalance := x.getBalance(transfer.Credit, ranges[SideCredit], stored.Balances[SideCredit])
	if result := x.checkBalances(transfer, ranges[SideDebit], [2]protocol.Amount{debitBalance, creditBalance}); result != protocol.ResultSettled {
		return result
	}
	row.Accounts = [2]protocol.AccountID{transfer.Debit, transfer.Credit}
	row.Firms[SideCredit] = transfer.Credit.Firm()
	row.Balances = [2]protocol.Amount{debitBalance - transfer.Amount, creditBalance + transfer.Amount}
	x.setBalance(transfer.Debit, row.Balances[SideDebit])
	x.setBalance(transfer.Credit, row.Balances[SideCredit])
	return protocol.ResultSettled
}
