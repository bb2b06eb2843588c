package ledgertest

import (
	"cmp"
	"crypto/ed25519"
	"maps"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The model does not repeat the ledger's choice of settlements. It checks that they break no rule, and that they leave nothing that could settle.

// modelSpareKeyCount is the number of payment keys that each firm can revoke.
const modelSpareKeyCount = 3

func (m *PendingModel) registerSpareKeys() (transactions []*protocol.Transaction) {
	for firm := range protocol.FirmID(modelFirmCount) {
		var actions []protocol.Action
		for range modelSpareKeyCount {
			secret, _ := m.GenerateFirmKey(protocol.RolePayment)
			m.spareKeys[firm], actions = append(m.spareKeys[firm], secret), append(actions, m.BuildProvenAddition(firm, protocol.RolePayment, secret))
		}
		transactions = append(transactions, m.BuildAdministration(firm, actions...))
	}
	return transactions
}

func (m *PendingModel) chooseSpareKey(firm protocol.FirmID) ed25519.PrivateKey {
	return m.spareKeys[firm][m.Random.IntN(modelSpareKeyCount)]
}

func (m *PendingModel) generateQueueableStep() modelStep {
	payment := m.generateTransfer()
	if m.Random.IntN(2) == 0 {
		payment.Amount = 600 + protocol.Amount(m.Random.IntN(900)) // mostly too much, except for offsetting
	}
	queueable := protocol.NewQueueable(payment, m.chooseDeadline(), protocol.Priority(m.Random.IntN(3)))
	m.sentQueueables = append(m.sentQueueables, queueable)
	firm := payment.Debit.Firm()
	if m.Random.IntN(2) == 0 {
		return m.newTransferStep(m.BuildPayment(queueable))
	}
	return m.newTransferStep(m.FinishTransaction(protocol.Transaction{Firm: firm, Transfers: []protocol.Transfer{queueable}}, m.chooseSpareKey(firm)))
}

// generateCancellation names a recent payment, which may have ended, or a reservation, and sometimes makes a mistake.
func (m *PendingModel) generateCancellation() protocol.Transfer {
	cancellation := protocol.NewCancellation(m.newID(), m.chooseRecent(m.sentQueueables))
	switch other := m.chooseAccount(); m.Random.IntN(12) {
	case 0:
		cancellation.Amount++
	case 1:
		cancellation = protocol.NewCancellation(cancellation.ID, m.chooseRecent(m.sent))
	case 2:
		if other != cancellation.Credit {
			cancellation.Debit = other
		}
	}
	return cancellation
}

func (m *PendingModel) generateRevocationStep() modelStep {
	firm := m.chooseAccount().Firm()
	secret := m.chooseSpareKey(firm)
	return modelStep{m.BuildAdministration(firm, BuildKeyAction(protocol.ActionRevokeKey, GetFirmKey(protocol.RolePayment, secret))), func([]execution.Outcome) []protocol.Result {
		if m.isRevoked[keys.GetPublicKey(secret)] {
			return []protocol.Result{protocol.ResultUnknownKey}
		}
		m.isRevoked[keys.GetPublicKey(secret)] = true
		return []protocol.Result{protocol.ResultSettled}
	}}
}

func getRank(priority protocol.Priority) int {
	return slices.Index([]protocol.Priority{protocol.PriorityUrgent, protocol.PriorityNormal, protocol.PriorityLow}, priority)
}

// listQueue returns the queued payments of account, by priority and position.
func (m *PendingModel) listQueue(account protocol.AccountID) []execution.PendingTransfer {
	queue := m.listOpen(func(open execution.PendingTransfer) bool { return open.Queue != nil && open.Debit == account })
	slices.SortFunc(queue, func(left, right execution.PendingTransfer) int {
		return cmp.Or(cmp.Compare(getRank(left.Queue.Priority), getRank(right.Queue.Priority)), comparePositions(left.Position, right.Position))
	})
	return queue
}

// listOrdered returns the IDs of the queued payments that precede those behind them.
func (m *PendingModel) listOrdered() map[protocol.TransferID]bool {
	normalCounts, isOrdered := make(map[protocol.AccountID]int), make(map[protocol.TransferID]bool)
	for _, open := range m.open {
		if open.Queue != nil && open.Queue.Priority == protocol.PriorityNormal {
			normalCounts[open.Debit]++
		}
	}
	for _, open := range m.open {
		isOrdered[open.ID] = open.Queue != nil &&
			(open.Queue.Priority == protocol.PriorityUrgent || open.Queue.Priority == protocol.PriorityNormal && normalCounts[open.Debit] <= m.OrderedLimit)
	}
	return isOrdered
}

// mustWait reports whether a payment in the queue precedes queueable.
func (m *PendingModel) mustWait(queueable *protocol.Transfer) bool {
	isOrdered := m.listOrdered()
	return slices.ContainsFunc(m.listQueue(queueable.Debit), func(queued execution.PendingTransfer) bool {
		return isOrdered[queued.ID] && getRank(queued.Queue.Priority) <= getRank(queueable.Priority)
	})
}

// listCandidates is listQueue without the payments that cannot settle whatever the funds.
func (m *PendingModel) listCandidates(account protocol.AccountID) []execution.PendingTransfer {
	return slices.DeleteFunc(m.listQueue(account), func(queued execution.PendingTransfer) bool {
		return queued.Deadline < m.timestamp || m.isRevoked[queued.Queue.Signer] || m.hasSuspendedFirm(queued.Debit, queued.Credit)
	})
}

// applySettlements checks the ledger's entries with which a block ends.
func (m *PendingModel) applySettlements(outcomes []execution.Outcome) {
	var payers []protocol.AccountID
	isOrdered := m.listOrdered()
	for _, outcome := range outcomes {
		key := protocol.TransferKey{Firm: outcome.Key.Firm - protocol.MaxFirms, ID: outcome.Key.ID}
		payment := m.open[key]
		queue := m.listCandidates(payment.Debit)
		index := slices.IndexFunc(queue, func(queued execution.PendingTransfer) bool { return queued.Position == payment.Position })
		if outcome.Result != protocol.ResultSettled || index < 0 || index > 0 && isOrdered[queue[0].ID] {
			m.T.Fatalf("the entry %+v ends %+v, whose index among the candidates of its queue is %d", outcome, payment, index)
		}
		if m.getFunds(payment.Debit) < payment.Amount {
			m.OffsetCount++
		}
		m.endPending(key, outcome)
		m.moveAmount(payment.Debit, payment.Credit, payment.Amount)
		payers = append(payers, payment.Debit)
	}
	for _, payer := range payers {
		if funds := m.getFunds(payer); funds < 0 {
			m.T.Fatalf("the settlements %+v leave account %s with funds of %d", outcomes, payer, funds)
		}
	}
	if !m.HasSmallQueueLimits {
		m.requireGridlock(isOrdered, len(outcomes) > 0)
	}
}

// requireGridlock fails if a set of payments that keeps the order of each queue can settle. The next block may settle an unordered
// payment that this block's settlements have covered.
func (m *PendingModel) requireGridlock(isOrdered map[protocol.TransferID]bool, hasSettled bool) {
	accounts, queues, funds := slices.Sorted(maps.Keys(m.balances)), make(map[protocol.AccountID][]execution.PendingTransfer), make(map[protocol.AccountID]protocol.Amount)
	for _, account := range accounts {
		funds[account] += m.getFunds(account)
		for _, payment := range m.listCandidates(account) {
			if isOrdered[payment.ID] {
				queues[account], funds[account], funds[payment.Credit] = append(queues[account], payment), funds[account]-payment.Amount, funds[payment.Credit]+payment.Amount
			} else if !hasSettled && len(queues[account]) == 0 && payment.Amount <= m.getFunds(account) {
				m.T.Fatalf("the block with timestamp %d leaves %+v queued, although its account has the funds", m.timestamp, payment)
			}
		}
	}
	for {
		index := slices.IndexFunc(accounts, func(account protocol.AccountID) bool { return funds[account] < 0 && len(queues[account]) > 0 })
		if index < 0 {
			break
		}
		queue := queues[accounts[index]]
		last := queue[len(queue)-1]
		queues[last.Debit], funds[last.Debit], funds[last.Credit] = queue[:len(queue)-1], funds[last.Debit]+last.Amount, funds[last.Credit]-last.Amount
	}
	if remaining := slices.Concat(slices.Collect(maps.Values(queues))...); len(remaining) > 0 {
		m.T.Fatalf("the block with timestamp %d leaves %+v queued, although they can settle together", m.timestamp, remaining)
	}
}
