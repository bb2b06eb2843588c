package execution

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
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
	case side == SideDebit && !registry.CanDebit(balance-x.readReservedAmount(account), transfer.Amount, 0):
		return protocol.ResultInsufficientFunds
	case side == SideCredit && !registry.CanCredit(balance, transfer.Amount):
		return protocol.ResultBalanceOverflow
	}
	x.setBalance(account, balance+amount)
	x.setCounter(counter, dailyTotal+transfer.Amount)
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

// movement is a transfer between two accounts, with all that its result depends on, except the earlier entries of its block.
type movement struct {
	accounts [2]protocol.AccountID
	// balances are those after the parent block. applyMovement replaces them by those after a settled transfer.
	balances            [2]protocol.Amount
	amount, creditLimit protocol.Amount
	// reserved is the debit account's reserved amount after the parent block, or a later one.
	reserved protocol.Amount
	result   protocol.Result
}

// planMovement makes the checks that need no balance. It changes nothing.
func (x *blockRun) planMovement(transfer *protocol.Transfer, stored *EntryState) movement {
	ranges, result := x.findTransferRanges(transfer)
	if result != protocol.ResultSettled {
		return movement{result: result}
	}
	return movement{
		accounts: [2]protocol.AccountID{transfer.Debit, transfer.Credit},
		balances: [2]protocol.Amount{stored.Balances[SideDebit].Resolve(ranges[SideDebit]), stored.Balances[SideCredit].Resolve(ranges[SideCredit])},
		amount:   transfer.Amount, creditLimit: x.Registry.GetCreditLimit(transfer.Debit, ranges[SideDebit]), result: result,
	}
}

// checkBalances checks the balances, by side, and the reserved amount that the movement finds.
func (m *movement) checkBalances(balances [2]protocol.Amount, reserved protocol.Amount) protocol.Result {
	if !registry.CanDebit(balances[SideDebit]-reserved, m.amount, m.creditLimit) {
		return protocol.ResultInsufficientFunds
	}
	if !registry.CanCredit(balances[SideCredit], m.amount) {
		return protocol.ResultBalanceOverflow
	}
	return protocol.ResultSettled
}

func (m *movement) fillRow(row *Row) {
	if m.result == protocol.ResultSettled {
		row.Accounts, row.Balances, row.Firms[SideCredit] = m.accounts, m.balances, m.accounts[SideCredit].Firm()
	}
}

func (x *blockRun) executeTransfer(transfer *protocol.Transfer, stored *EntryState, row *Row) protocol.Result {
	planned := x.planMovement(transfer, stored)
	planned.reserved = x.readReservedAmount(transfer.Debit)
	x.applyMovement(&planned)
	planned.fillRow(row)
	return planned.result
}
