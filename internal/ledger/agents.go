package ledger

import (
	"bytes"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func findAgentIndex(agents []protocol.SettlementAgent, currency protocol.Currency) (int, bool) {
	return slices.BinarySearchFunc(agents, currency, func(agent protocol.SettlementAgent, currency protocol.Currency) int {
		return bytes.Compare(agent.Currency[:], currency[:])
	})
}

// FindSettlementAgent returns the agent of currency, or nil. Its key may have been revoked.
func (r *Registry) FindSettlementAgent(currency protocol.Currency) *protocol.SettlementAgent {
	if index, exists := findAgentIndex(r.SettlementAgents, currency); exists {
		return &r.SettlementAgents[index]
	}
	return nil
}

func (d *draft) setSettlementAgent(action *protocol.Action) protocol.Result {
	agent, agents := action.Agent, d.registry.SettlementAgents
	index, exists := findAgentIndex(agents, agent.Currency)
	switch {
	case agent.Validate() != nil:
		return protocol.ResultInvalidAction
	case d.getMember(agent.Firm) == nil:
		return protocol.ResultUnknownFirm
	case !d.registry.HasKey(agent.Firm, protocol.RolePayment, agent.PublicKey):
		return protocol.ResultUnknownKey
	case exists:
		agents = slices.Concat(agents[:index], agents[index+1:])
	case len(agents) >= protocol.MaxSettlementAgents:
		return protocol.ResultLimitExceeded
	}
	d.registry.SettlementAgents = slices.Insert(slices.Clip(agents), index, *agent)
	return protocol.ResultSettled
}

func (d *draft) removeSettlementAgent(action *protocol.Action) protocol.Result {
	agents := d.registry.SettlementAgents
	index, exists := findAgentIndex(agents, action.Currency)
	if !exists {
		return protocol.ResultInvalidAction
	}
	d.registry.SettlementAgents = slices.Concat(agents[:index], agents[index+1:])
	return protocol.ResultSettled
}

// executeAgentTransfer executes authorized funding or defunding. The entry's row belongs to the agent's firm, so
// the movement gets a row of its own.
func (x *executor) executeAgentTransfer(entry *preparedEntry, stored *prefetchedEntry, entryRow executedRow) protocol.Result {
	transfer, registry := entry.getTransfer(), x.Registry
	side, account, amount, unknownResult := sideCredit, transfer.Credit, transfer.Amount, protocol.ResultUnknownCreditAccount
	if transfer.Kind == protocol.TransferDefunding {
		side, account, amount, unknownResult = sideDebit, transfer.Debit, -transfer.Amount, protocol.ResultUnknownDebitAccount
	}
	agent, accounts := registry.FindSettlementAgent(transfer.Currency), registry.FindOpenAccountRange(account)
	switch {
	case accounts == nil:
		return unknownResult
	case !registry.Firms[account.Firm()].canTransfer() || !registry.Firms[agent.Firm].canTransfer():
		return protocol.ResultFirmSuspended
	case accounts.Currency != transfer.Currency:
		return protocol.ResultCurrencyMismatch
	}
	counter := getAgentCounter(transfer.Kind, transfer.Currency, x.Timestamp)
	dailyTotal, balance := x.readCounter(counter), x.getBalance(account, accounts, stored.balances[side])
	switch {
	case transfer.Amount > min(agent.MaxAmount, agent.DailyLimit-dailyTotal):
		return protocol.ResultAgentLimitExceeded
	case side == sideDebit && !canDebit(balance, transfer.Amount, 0):
		return protocol.ResultInsufficientFunds
	case side == sideCredit && !canCredit(balance, transfer.Amount):
		return protocol.ResultBalanceOverflow
	}
	x.setBalance(account, balance+amount)
	x.setBalance(counter, dailyTotal+transfer.Amount)
	row := newAdjustmentRow(entryRow.index, adjustment{account: account, amount: amount, balance: balance + amount})
	row.batchIndex, row.content = entryRow.batchIndex, entryRow.content
	x.rows = append(x.rows, row)
	return protocol.ResultSettled
}
