package ledgertest

import "github.com/dovetail-clearing/dovetail/protocol"

// NewReservation returns one that can be posted up to the block at lastHeight.
func (b *Builder) NewReservation(debit, credit protocol.AccountID, amount protocol.Amount, lastHeight uint64) protocol.Transfer {
	return protocol.NewReservation(b.NewTransfer(debit, credit, amount), GetTimestamp(lastHeight), nil)
}

// BuildAnswer is BuildPayment for posts and voids.
func (b *Builder) BuildAnswer(answers ...protocol.Transfer) *protocol.Transaction {
	firm := answers[0].Credit.Firm()
	return b.FinishTransaction(protocol.Transaction{Firm: firm, Transfers: answers}, b.Secrets.Firms[firm].Payment)
}

func (b *Builder) BuildPost(reservation protocol.Transfer, amount protocol.Amount) *protocol.Transaction {
	return b.BuildAnswer(protocol.NewPost(b.newID(), &reservation, amount, nil))
}

func (b *Builder) BuildVoid(reservation protocol.Transfer) *protocol.Transaction {
	return b.BuildAnswer(protocol.NewVoid(b.newID(), &reservation))
}

// BuildSuspension suspends or resumes firm.
func (b *Builder) BuildSuspension(firm protocol.FirmID, isSuspended bool) *protocol.Transaction {
	if isSuspended {
		return b.BuildGovernance(protocol.Action{Type: protocol.ActionSuspendFirm, Firm: firm})
	}
	return b.BuildGovernance(protocol.Action{Type: protocol.ActionResumeFirm, Firm: firm})
}

// NewQueueable returns one that can settle up to the block at lastHeight.
func (b *Builder) NewQueueable(debit, credit protocol.AccountID, amount protocol.Amount, priority protocol.Priority, lastHeight uint64) protocol.Transfer {
	return protocol.NewQueueable(b.NewTransfer(debit, credit, amount), GetTimestamp(lastHeight), priority)
}

func (b *Builder) BuildCancellation(queued protocol.Transfer) *protocol.Transaction {
	return b.BuildPayment(protocol.NewCancellation(b.newID(), &queued))
}
