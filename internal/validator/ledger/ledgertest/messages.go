package ledgertest

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// NewMessage returns one with byteCount bytes of content.
func (b *Builder) NewMessage(sender, recipient protocol.FirmID, byteCount int) protocol.Transfer {
	return protocol.NewMessage(b.newID(), sender, recipient, make([]byte, byteCount))
}

func (m *PendingModel) applyMessage(message *protocol.Transfer) protocol.Result {
	sender, recipient := message.Debit.Firm(), message.Credit.Firm()
	if recipient >= FirmCount {
		return protocol.ResultUnknownFirm
	} else if m.isSuspended[sender] {
		return protocol.ResultFirmSuspended
	}
	for _, firm := range []protocol.FirmID{sender, recipient} {
		m.Messages[firm] = append(m.Messages[firm], message.ID)
	}
	return protocol.ResultDelivered
}

// generateMessageStep returns a message that follows the steps of earlier, and may try to take an ID or a sender that is not its own.
func (m *PendingModel) generateMessageStep(earlier []modelStep) modelStep {
	sender := m.chooseAccount().Firm()
	message := m.NewMessage(sender, (sender+1+protocol.FirmID(m.Random.IntN(FirmCount-1)))%FirmCount, m.Random.IntN(1<<m.Random.IntN(9)))
	switch m.Random.IntN(12) {
	case 0:
		message.Credit = protocol.NewAccountID(FirmCount+protocol.FirmID(m.Random.IntN(2))*protocol.MaxFirms, 0)
	case 1: // The signer is another firm.
		signer := (sender + 1) % modelFirmCount
		return modelStep{m.FinishTransaction(protocol.Transaction{Firm: signer, Transfers: []protocol.Transfer{message}}, m.Secrets.Firms[signer].Payment), nil}
	case 2, 3: // The ID has a position. The workload never revokes this key.
		if len(earlier) == 0 {
			break
		}
		if step := earlier[m.Random.IntN(len(earlier))]; step.apply != nil && step.transaction.PublicKey == keys.GetPublicKey(m.Secrets.Firms[step.transaction.Firm].Payment) {
			key := step.transaction.EntryKey(0)
			return modelStep{m.BuildPayment(protocol.NewMessage(key.ID, key.Firm, (key.Firm+1)%FirmCount, nil)), nil}
		}
	}
	return m.newTransferStep(m.BuildPayment(message))
}

// insertMessageSteps adds a few messages to the steps of a block, and sometimes a flood.
func (m *PendingModel) insertMessageSteps(steps []modelStep) []modelStep {
	messageCount := m.Random.IntN(1 + len(steps)/4)
	if len(steps) > 0 && m.Random.IntN(10) == 0 {
		messageCount = 8 * len(steps)
	}
	for range messageCount {
		index := m.Random.IntN(len(steps) + 1)
		steps = slices.Insert(steps, index, m.generateMessageStep(steps[:index]))
	}
	return steps
}
