package checker

import (
	"github.com/dovetail-clearing/dovetail/protocol"
)

// pendingState is the part of the model ledger for reservations without a hash lock, and for queued payments of low priority.
type pendingState struct {
	open     map[protocol.TransferKey]*protocol.Transfer
	reserved map[protocol.AccountID]protocol.Amount
}

func newPendingState() pendingState {
	return pendingState{make(map[protocol.TransferKey]*protocol.Transfer), make(map[protocol.AccountID]protocol.Amount)}
}

// predictPending returns the result of a transfer that starts or ends a pending one, or 0 if the ledger must not write it.
func (r *replay) predictPending(transfer *protocol.Transfer, timestamp protocol.Time) protocol.Result {
	kind, open := transfer.Kind, r.open[transfer.GetPaymentKey()]
	if deadline := transfer.GetDeadline(); deadline != 0 {
		switch result := r.predictDebit(transfer, 0); {
		case timestamp > deadline:
			return protocol.ResultDeadlinePassed
		case kind == protocol.TransferReservation && result == protocol.ResultSettled:
			return protocol.ResultReserved
		case kind == protocol.TransferQueueable && result != protocol.ResultSettled:
			return protocol.ResultQueued
		default:
			return result
		}
	}
	switch {
	case open == nil && kind.ConcernsQueue():
		return protocol.ResultUnknownQueuedPayment
	case open == nil:
		return protocol.ResultUnknownReservation
	case transfer.Amount != open.Amount && (kind != protocol.TransferPost || transfer.Amount > open.Amount):
		return protocol.ResultAmountMismatch
	case (kind == protocol.TransferRelease || kind == protocol.TransferDiscard) != (timestamp > open.GetDeadline()):
		return 0
	}
	return map[protocol.TransferKind]protocol.Result{
		protocol.TransferPost: protocol.ResultSettled, protocol.TransferVoid: protocol.ResultVoided, protocol.TransferRelease: protocol.ResultTimedOut,
		protocol.TransferSettlement: protocol.ResultSettled, protocol.TransferCancellation: protocol.ResultCancelled, protocol.TransferDiscard: protocol.ResultTimedOut,
	}[kind]
}

// applyPending opens or ends a pending transfer. It moves no money.
func (r *replay) applyPending(transfer *protocol.Transfer, result protocol.Result) {
	key := transfer.GetPaymentKey()
	if result.IsPending() {
		if r.open[key] = transfer; result == protocol.ResultReserved {
			r.reserved[transfer.Debit] += transfer.Amount
		}
	} else if open := r.open[key]; open != nil && !result.IsRejection() {
		if delete(r.open, key); open.Kind == protocol.TransferReservation {
			r.reserved[open.Debit] -= open.Amount
		}
	}
}

// checkPendingAfterBlock checks that the block at height has ended what is due, and that its offsetting overdrew no account.
func (r *replay) checkPendingAfterBlock(height uint32, payments []payment) {
	for key, transfer := range r.open {
		if r.checker.Chain[height].Header.Timestamp > transfer.GetDeadline() {
			r.checker.reportViolation(PromisePending, "%s %s of firm %d is open after block %d, which is past its deadline", transfer.Kind, key.ID, key.Firm, height)
		}
	}
	for _, payment := range payments {
		if payment.recorded == nil {
			continue
		}
		if transfer := payment.recorded.getTransfer(); transfer.Kind == protocol.TransferSettlement && r.getBalance(transfer.Debit) < r.reserved[transfer.Debit] {
			r.checker.reportViolation(PromisePending, "%s holds %d after the settlements of block %d, with %d reserved", transfer.Debit, r.getBalance(transfer.Debit), height, r.reserved[transfer.Debit])
		}
	}
}
