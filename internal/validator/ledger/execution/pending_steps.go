package execution

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The signed entries that start and end pending transfers take the four steps of a plain transfer. The first reads all the state that they need, on all cores.

// pendingStep is the part of an entryPlan that a plain transfer lacks.
type pendingStep struct {
	transfer *protocol.Transfer
	// key is the pending transfer's in the state table, and hash is that of key.
	key  statetable.Key
	hash uint64
	// stored is the transfer that a post, void or cancellation names, if that was open after the parent block.
	stored *PendingTransfer
	// signer is the key of the entry's transaction.
	signer *protocol.PublicKey
	// queueLengths are those of a queueable transfer's debit account after the parent block, by priority.
	queueLengths [priorityCount]uint32
	// hashLock is the one that the preimage of a post opens, or nil.
	hashLock *protocol.Hash
}

// readPendingState adds what the entries of batch read of the pending transfers after the parent block to their plans. It covers
// entries that are not eligible yet, because an operation of this block can authorize them. later has the blocks that
// follow the batch's prefetch.
func (x *blockRun) readPendingState(batch *Batch, planned *plannedBatch, later Overlay) error {
	var steps []pendingStep
	var accounts []protocol.AccountID
	var readers []*entryPlan
	for index := range batch.Entries {
		entry, plan := &batch.Entries[index], &planned.plans[index]
		if !plan.isPlanned || planned.states[index].IsDuplicate {
			continue
		}
		transfer := entry.GetTransfer()
		if x.hasOutgoing(ClassReserved, transfer.Debit.Firm()) {
			accounts, readers = append(slices.Grow(accounts, len(batch.Entries)-index), transfer.Debit), append(slices.Grow(readers, len(batch.Entries)-index), plan)
		}
		if transfer.Kind == protocol.TransferPlain {
			continue
		}
		step, err := x.planPendingStep(entry, &planned.states[index], later)
		if err != nil {
			return err
		}
		// The capacity keeps earlier elements in place.
		steps = append(slices.Grow(steps, len(batch.Entries)-index), step)
		plan.step = &steps[len(steps)-1]
	}
	amounts, err := x.parentTable.ReadAccountAmounts(ReservedAmount, accounts, nil)
	for index, amount := range amounts {
		readers[index].reserved = amount
	}
	return err
}

// planPendingStep takes the entry's state before the blocks of later.
func (x *blockRun) planPendingStep(entry *Entry, stored *EntryState, later Overlay) (step pendingStep, err error) {
	transfer := entry.GetTransfer()
	key := getPendingKey(transfer)
	step = pendingStep{transfer: transfer, key: key, hash: key.Hash(), stored: stored.Pending, signer: &entry.Transaction.PublicKey, hashLock: entry.extension.hashLock}
	if firm := int(transfer.Debit.Firm()); transfer.Kind == protocol.TransferQueueable && firm < len(x.parentFirms) && x.parentFirms[firm].outgoing[ClassQueued].count > 0 {
		var queue accountQueue
		err = readStateRow(x.parentTable, getAccountKey(stateQueue, transfer.Debit), &queue)
		step.queueLengths = queue.getLengths()
	}
	if !transfer.Kind.IsSignedEnding() {
		return step, err
	}
	if value, isChanged := later.FindStateValue(step.hash, key); isChanged {
		step.stored, err = decodePending(statetable.Row{Key: key, Value: value})
	}
	return step, err
}

// readReservedAmount returns the current reserved amount of an account that no plan has read.
func (x *blockRun) readReservedAmount(account protocol.AccountID) protocol.Amount {
	if !x.hasOutgoing(ClassReserved, account.Firm()) {
		return 0
	}
	return x.getReservedAmount(account, DecodeCounter(x.readStateValue(ReservedAmount.GetKey(account))))
}

// applyPendingStep completes plan.result, and makes the changes of that result.
func (w *balanceWriter) applyPendingStep(plan *entryPlan) {
	if !plan.step.transfer.Kind.IsSignedEnding() {
		plan.result = w.applyStart(plan)
		return
	}
	if plan.result = w.applyEnding(plan); !plan.result.IsRejection() {
		w.signedEndings = append(w.signedEndings, plan)
	}
}

// applyStart applies a reservation or a queueable transfer.
func (w *balanceWriter) applyStart(plan *entryPlan) protocol.Result {
	transfer := plan.step.transfer
	switch {
	case plan.result != protocol.ResultSettled:
		return plan.result
	case transfer.GetDeadline() < w.timestamp:
		return protocol.ResultDeadlinePassed
	case transfer.GetDeadline()-w.timestamp > transfer.Kind.GetMaxPendingMillis():
		return protocol.ResultDeadlineTooLate
	}
	class := getPendingClass(transfer.Kind)
	if class == ClassQueued && !w.hasPrecedingPayment(plan.step) {
		if w.applyMovement(&plan.movement); plan.result != protocol.ResultInsufficientFunds {
			return plan.result
		}
	}
	if w.obtainSummary(transfer.Debit.Firm()).outgoing[class].count >= w.maxFirmPending {
		return protocol.ResultLimitExceeded
	}
	pending, result := &PendingTransfer{
		ID: transfer.ID, Debit: transfer.Debit, Credit: transfer.Credit, Amount: transfer.Amount, Deadline: transfer.GetDeadline(),
		Position: protocol.Position{Height: w.height, Index: plan.position}, HashLock: transfer.HashLock,
	}, protocol.ResultQueued
	if class == ClassQueued {
		pending.Queue = &QueueLink{Priority: transfer.Priority, Signer: *plan.step.signer}
	} else if result = w.checkReservedFunds(plan); result.IsRejection() {
		return result
	}
	w.openPending(pending, plan.step.hash, plan.reserved)
	return result
}

// isOrdered reports whether the payments of an account with priority, of which there are length, precede those behind them.
func (w *balanceWriter) isOrdered(priority protocol.Priority, length int) bool {
	return priority == protocol.PriorityUrgent || priority == protocol.PriorityNormal && length <= w.maxOrderedPayments
}

// hasPrecedingPayment reports whether a queued payment must settle before the queueable transfer of step.
func (w *balanceWriter) hasPrecedingPayment(step *pendingStep) bool {
	growth := w.queueGrowth[step.transfer.Debit]
	isWaiting := func(priority protocol.Priority) bool {
		length := int(step.queueLengths[priority]) + growth[priority]
		return length > 0 && w.isOrdered(priority, length)
	}
	return isWaiting(protocol.PriorityUrgent) || step.transfer.Priority != protocol.PriorityUrgent && isWaiting(protocol.PriorityNormal)
}

func (w *balanceWriter) checkReservedFunds(plan *entryPlan) protocol.Result {
	balances, _ := w.findBalances(&plan.movement)
	reserved := w.getReservedAmount(plan.accounts[SideDebit], plan.reserved)
	switch {
	case !registry.CanDebit(balances[SideDebit]-reserved, plan.amount, plan.creditLimit):
		return protocol.ResultInsufficientFunds
	case !registry.CanCredit(reserved, plan.amount):
		return protocol.ResultBalanceOverflow
	}
	return protocol.ResultReserved
}

// unknownResults are by class.
var unknownResults = [classCount]protocol.Result{protocol.ResultUnknownReservation, protocol.ResultUnknownQueuedPayment}

// applyEnding applies a post, void or cancellation. The key has its signer's firm, so another firm's pending transfer is an unknown one.
func (w *balanceWriter) applyEnding(plan *entryPlan) protocol.Result {
	step, transfer, pending := plan.step, plan.step.transfer, w.findOpenTransfer(plan.step)
	switch {
	case pending == nil || pending.Debit != transfer.Debit || pending.Credit != transfer.Credit:
		return unknownResults[getPendingClass(transfer.Kind)]
	case !plan.hasCurrency:
		return protocol.ResultCurrencyMismatch
	case pending.Deadline < w.timestamp:
		return protocol.ResultDeadlinePassed
	case transfer.Amount > pending.Amount || transfer.Kind != protocol.TransferPost && transfer.Amount != pending.Amount:
		return protocol.ResultAmountMismatch
	case transfer.Kind != protocol.TransferPost:
		w.endPending(pending, step.hash, plan.reserved)
		return getAcceptedResult(transfer.Kind)
	case pending.HashLock != nil && (step.hashLock == nil || *step.hashLock != *pending.HashLock):
		return protocol.ResultWrongPreimage
	case plan.result != protocol.ResultSettled:
		return plan.result
	}
	// The reservation was the check of the funds, so a credit limit that has been lowered since does not matter.
	balances, addresses := w.findBalances(&plan.movement)
	if !registry.CanCredit(balances[SideCredit], transfer.Amount) {
		return protocol.ResultBalanceOverflow
	}
	w.endPending(pending, step.hash, plan.reserved)
	w.moveAmount(&plan.movement, balances, addresses)
	return protocol.ResultSettled
}

// hasAccountCurrency reports whether the transfer's debit account, which may be closed, has its currency.
func (x *blockRun) hasAccountCurrency(transfer *protocol.Transfer) bool {
	accounts := x.Registry.FindAccountRange(transfer.Debit)
	return accounts != nil && accounts.Currency == transfer.Currency
}

// fillPendingRow completes the row of the step, except for its result, and returns its kind.
func (s *pendingStep) fillPendingRow(row *Row, result protocol.Result) rowKind {
	switch {
	case result == protocol.ResultQueued || result == protocol.ResultCancelled:
		return kindQueueStep
	case result.IsRejection() || s.transfer.Kind == protocol.TransferQueueable:
		return kindExtendedTransfer
	}
	row.Firms = [2]protocol.FirmID{s.transfer.Debit.Firm(), s.transfer.Credit.Firm()}
	if s.transfer.Kind == protocol.TransferReservation {
		return KindReservation
	}
	return kindAnswer
}

// countSignedEndings bounds the rows of appendEndingRows.
func (x *blockRun) countSignedEndings() (count int) {
	for _, batch := range x.proposed {
		count += batch.signedEndingCount
	}
	return count
}

// appendEndingRows gives each post, void and cancellation that ended a pending transfer the row by which that transfer's key finds it.
func (x *blockRun) appendEndingRows() {
	for _, plan := range x.signedEndings {
		key := GetEndingKey(plan.step.transfer.GetPaymentKey())
		x.claimKey(x.HashTransferKey(key), key)
		x.Rows = append(x.Rows, newEndingRow(key, plan.position, uint64(len(x.Rows))-uint64(plan.rowIndex)))
	}
}
