package ledgertest

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// modelStep is a transaction, and the function that applies it to the model. That gets the outcomes from the transaction's first
// position on, and returns the results that it expects.
type modelStep struct {
	transaction *protocol.Transaction
	apply       func([]execution.Outcome) []protocol.Result
}

func (m *PendingModel) chooseAccount() protocol.AccountID {
	return NewAccount(protocol.FirmID(m.Random.IntN(modelFirmCount)), m.Random.Uint64N(modelAccountsPerFirm))
}

func (m *PendingModel) generateTransfer() protocol.Transfer {
	for {
		if debit, credit := m.chooseAccount(), m.chooseAccount(); debit != credit {
			return m.NewTransfer(debit, credit, 1+protocol.Amount(m.Random.IntN(1<<m.Random.IntN(11))))
		}
	}
}

// getPreimage derives the secret of a reservation from its ID.
func getPreimage(id protocol.TransferID) (preimage protocol.Preimage) {
	copy(preimage[:], id[:])
	return preimage
}

func (m *PendingModel) chooseDeadline() protocol.Time {
	delays := []protocol.Time{-1, 0, 999, 1000, 2000, 2000, 3500, 9000, 20_000, protocol.MaxPendingMillis + 1}
	return m.timestamp + delays[m.Random.IntN(len(delays))]
}

func (m *PendingModel) chooseRecent(sent []protocol.Transfer) *protocol.Transfer {
	return &sent[len(sent)-1-m.Random.IntN(min(len(sent), 1<<m.Random.IntN(7)))]
}

func (m *PendingModel) generateReservation() protocol.Transfer {
	reservation := protocol.NewReservation(m.generateTransfer(), m.chooseDeadline(), nil)
	if m.Random.IntN(3) == 0 {
		reservation.HashLock = new(protocol.ComputeHashLock(getPreimage(reservation.ID)))
	}
	m.sent = append(m.sent, reservation)
	return reservation
}

// generateAnswer answers a recent reservation, which may have ended or have been rejected, and sometimes makes a mistake.
func (m *PendingModel) generateAnswer() protocol.Transfer {
	reservation := m.chooseRecent(m.sent)
	answer := protocol.NewVoid(m.newID(), reservation)
	if m.Random.IntN(3) > 0 {
		answer = protocol.NewPost(answer.ID, reservation, max(reservation.Amount>>m.Random.IntN(2), 1), new(getPreimage(reservation.ID)))
	}
	switch other := m.chooseAccount(); m.Random.IntN(16) {
	case 0:
		answer.Amount = reservation.Amount + 1
	case 1:
		answer.Amount = 1
	case 2:
		answer.Preimage = nil
	case 3:
		answer.Currency = Euro
	case 4:
		if answer.Preimage != nil {
			answer.Preimage[31]++
		}
	case 5:
		if other != answer.Debit {
			answer.Credit = other
		}
	case 6:
		if other != answer.Credit {
			answer.Debit = other
		}
	}
	return answer
}

func (m *PendingModel) newTransferStep(transaction *protocol.Transaction) modelStep {
	m.earlier = append(m.earlier, transaction)
	return modelStep{transaction, func(outcomes []execution.Outcome) []protocol.Result {
		if m.isRevoked[transaction.PublicKey] {
			return nil
		}
		return []protocol.Result{m.applyTransfer(&transaction.Transfers[0], transaction.PublicKey, outcomes[0])}
	}}
}

func (m *PendingModel) generateAgentStep() modelStep {
	transfer := m.generateTransfer()
	return modelStep{m.BuildFunding(transfer.Debit, -transfer.Amount), func([]execution.Outcome) []protocol.Result {
		if m.isSuspended[transfer.Debit.Firm()] {
			return []protocol.Result{protocol.ResultFirmSuspended}
		}
		return []protocol.Result{m.applyDefunding(transfer.Debit, transfer.Amount)}
	}}
}

func (m *PendingModel) generateStep() modelStep {
	switch choice := m.Random.IntN(68); {
	case choice < 16 || len(m.sent) == 0:
		return m.newTransferStep(m.BuildPayment(m.generateReservation()))
	case choice < 28:
		return m.newTransferStep(m.BuildAnswer(m.generateAnswer()))
	case choice < 35:
		return m.newTransferStep(m.BuildPayment(m.generateTransfer()))
	case choice < 37:
		legs := []protocol.Transfer{m.generateTransfer(), m.generateTransfer()}
		return modelStep{m.BuildGroup(nil, slices.Clone(legs)...), func([]execution.Outcome) []protocol.Result { return m.applyGroup(legs) }}
	case choice < 38:
		return m.generateAgentStep()
	case choice < 60 || len(m.sentQueueables) == 0:
		return m.generateQueueableStep()
	case choice < 66:
		return m.newTransferStep(m.BuildPayment(m.generateCancellation()))
	}
	return modelStep{m.earlier[m.Random.IntN(len(m.earlier))], nil} // a retry takes no position
}

func (m *PendingModel) generateProposalStep() modelStep {
	transfer, settled := m.generateTransfer(), []protocol.Result{protocol.ResultSettled}
	account, amount := transfer.Debit, transfer.Amount
	firm := protocol.FirmID(max(slices.Index(m.isSuspended[:], true), 0))
	switch choice := m.Random.IntN(6); {
	case choice == 0 || m.isSuspended[firm] && choice < 4:
		if !m.isSuspended[firm] {
			firm = account.Firm()
		}
		return modelStep{m.BuildSuspension(firm, !m.isSuspended[firm]), func([]execution.Outcome) []protocol.Result {
			m.isSuspended[firm] = !m.isSuspended[firm]
			return settled
		}}
	case choice%2 == 0:
		return modelStep{m.BuildGovernance(BuildAdjustment(protocol.ActionDefund, account, amount)), func([]execution.Outcome) []protocol.Result {
			return []protocol.Result{m.applyDefunding(account, amount)}
		}}
	}
	return modelStep{m.BuildGovernance(BuildAdjustment(protocol.ActionSetCreditLimit, account, amount)), func([]execution.Outcome) []protocol.Result {
		m.creditLimits[account] = amount
		return settled
	}}
}

// CommitRandomBlock commits a block of about entryCount entries, and compares their results with the model's.
func (m *PendingModel) CommitRandomBlock(entryCount int) {
	m.T.Helper()
	m.timestamp = GetTimestamp(m.chain.Head().Header.Height + 1)
	var steps []modelStep
	for range entryCount {
		steps = append(steps, m.generateStep())
	}
	if entryCount > 0 && m.Random.IntN(2) == 0 {
		steps = slices.Insert(steps, m.Random.IntN(entryCount), m.generateProposalStep())
	}
	if entryCount > 0 && m.Random.IntN(8) == 0 {
		steps = slices.Insert(steps, m.Random.IntN(entryCount), m.generateRevocationStep())
	}
	if m.SendsMessages {
		steps = m.insertMessageSteps(steps)
	}
	var batches []*protocol.Batch
	for chunk := range slices.Chunk(steps, 1+max(entryCount, len(steps)-2)/3) {
		var transactions []*protocol.Transaction
		for _, step := range chunk {
			transactions = append(transactions, step.transaction)
		}
		batches = append(batches, m.BuildBatch(transactions...))
	}
	outcomes := m.chain.CommitBlock(batches...)
	for _, outcome := range outcomes {
		m.ResultCounts[outcome.Result]++
	}
	outcomes = m.applyReleases(outcomes)
	for _, step := range steps {
		if step.apply == nil {
			continue
		}
		for index, expected := range step.apply(outcomes) {
			if outcomes[0].Key != step.transaction.EntryKey(index) || outcomes[0].Result != expected {
				m.T.Fatalf("the outcome of %+v is %+v, expected %s", step.transaction.Transfers, outcomes[0], expected)
			}
			outcomes = outcomes[1:]
		}
	}
	m.applySettlements(outcomes)
}
