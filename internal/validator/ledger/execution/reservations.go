package execution

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Reservations, posts and voids take the four steps of a plain transfer. The first reads all the state that they need, on all cores.

// reservationStep is the part of an entryPlan that only a reservation, post or void has.
type reservationStep struct {
	transfer *protocol.Transfer
	// key is the reservation's in the state table, and hash is that of key.
	key  statetable.Key
	hash uint64
	// stored is the reservation that a post or void names, if that was open after the parent block.
	stored *Reservation
	// hashLock is the one that the preimage of a post opens, or nil.
	hashLock *protocol.Hash
}

// readReservationState adds what the entries of batch read of the reservations after the parent block to their plans. It covers
// entries that are not eligible yet, because an operation of this block can authorize them. later has the blocks that
// follow the batch's prefetch.
func (x *blockRun) readReservationState(batch *Batch, planned *plannedBatch, later Overlay) error {
	var steps []reservationStep
	var accounts []protocol.AccountID
	var readers []*entryPlan
	for index := range batch.Entries {
		entry, plan := &batch.Entries[index], &planned.plans[index]
		if !plan.isPlanned || planned.states[index].IsDuplicate {
			continue
		}
		transfer := entry.GetTransfer()
		if x.hasOutgoing(transfer.Debit.Firm()) {
			accounts, readers = append(slices.Grow(accounts, len(batch.Entries)-index), transfer.Debit), append(slices.Grow(readers, len(batch.Entries)-index), plan)
		}
		if transfer.Kind == protocol.TransferPlain {
			continue
		}
		step, err := planReservationStep(entry, &planned.states[index], later)
		if err != nil {
			return err
		}
		// The capacity keeps earlier elements in place.
		steps = append(slices.Grow(steps, len(batch.Entries)-index), step)
		plan.step = &steps[len(steps)-1]
	}
	amounts, err := x.parentTable.ReadReservedAmounts(accounts, nil)
	for index, amount := range amounts {
		readers[index].reserved = amount
	}
	return err
}

// planReservationStep takes the entry's state before the blocks of later.
func planReservationStep(entry *Entry, stored *EntryState, later Overlay) (step reservationStep, err error) {
	transfer := entry.GetTransfer()
	key := getReservationKey(transfer).getStateKey()
	step = reservationStep{transfer: transfer, key: key, hash: key.Hash(), stored: stored.Reservation, hashLock: entry.extension.hashLock}
	if !transfer.Kind.IsAnswer() {
		return step, nil
	}
	if value, isChanged := later.FindStateValue(step.hash, key); isChanged {
		step.stored, err = decodeOpenReservation(statetable.Row{Key: key, Value: value})
	}
	return step, err
}

// readReservedAmount returns the current reserved amount of an account that no plan has read.
func (x *blockRun) readReservedAmount(account protocol.AccountID) protocol.Amount {
	if !x.hasOutgoing(account.Firm()) {
		return 0
	}
	return x.getReservedAmount(account, DecodeCounter(x.readStateValue(GetReservedAmountKey(account))))
}

// applyReservationStep completes plan.result, and makes the changes of that result.
func (w *balanceWriter) applyReservationStep(plan *entryPlan) {
	if plan.step.transfer.Kind == protocol.TransferReservation {
		plan.result = w.applyReservation(plan)
		return
	}
	if plan.result = w.applyAnswer(plan); !plan.result.IsRejection() {
		w.answers = append(w.answers, plan)
	}
}

func (w *balanceWriter) applyReservation(plan *entryPlan) protocol.Result {
	transfer := plan.step.transfer
	switch {
	case plan.result != protocol.ResultSettled:
		return plan.result
	case transfer.ReserveUntil < w.timestamp:
		return protocol.ResultDeadlinePassed
	case transfer.ReserveUntil-w.timestamp > protocol.MaxPendingMillis:
		return protocol.ResultDeadlineTooLate
	case w.obtainSummary(transfer.Debit.Firm()).outgoingCount >= w.maxFirmReservations:
		return protocol.ResultLimitExceeded
	}
	balances, _ := w.findBalances(&plan.movement)
	reserved := w.getReservedAmount(transfer.Debit, plan.reserved)
	switch {
	case !registry.CanDebit(balances[SideDebit]-reserved, transfer.Amount, plan.creditLimit):
		return protocol.ResultInsufficientFunds
	case !registry.CanCredit(reserved, transfer.Amount):
		return protocol.ResultBalanceOverflow
	}
	w.openReservation(&Reservation{
		ID: transfer.ID, Debit: transfer.Debit, Credit: transfer.Credit, Amount: transfer.Amount, Deadline: transfer.ReserveUntil,
		Position: protocol.Position{Height: w.height, Index: plan.position}, HashLock: transfer.HashLock,
	}, plan.step.hash, plan.reserved)
	return protocol.ResultReserved
}

// applyAnswer applies a post or void. Its signer is the payee in the key, so another firm's reservation is an unknown one.
func (w *balanceWriter) applyAnswer(plan *entryPlan) protocol.Result {
	step, transfer, reservation := plan.step, plan.step.transfer, w.findOpenReservation(plan.step)
	switch {
	case reservation == nil || reservation.Debit != transfer.Debit || reservation.Credit != transfer.Credit:
		return protocol.ResultUnknownReservation
	case !plan.hasCurrency:
		return protocol.ResultCurrencyMismatch
	case reservation.Deadline < w.timestamp:
		return protocol.ResultDeadlinePassed
	case transfer.Amount > reservation.Amount || transfer.Kind == protocol.TransferVoid && transfer.Amount != reservation.Amount:
		return protocol.ResultAmountMismatch
	case transfer.Kind == protocol.TransferVoid:
		w.endReservation(reservation, step.hash, plan.reserved)
		return protocol.ResultVoided
	case reservation.HashLock != nil && (step.hashLock == nil || *step.hashLock != *reservation.HashLock):
		return protocol.ResultWrongPreimage
	case plan.result != protocol.ResultSettled:
		return plan.result
	}
	// The reservation was the check of the funds, so a credit limit that has been lowered since does not matter.
	balances, addresses := w.findBalances(&plan.movement)
	if !registry.CanCredit(balances[SideCredit], transfer.Amount) {
		return protocol.ResultBalanceOverflow
	}
	w.endReservation(reservation, step.hash, plan.reserved)
	w.moveAmount(&plan.movement, balances, addresses)
	return protocol.ResultSettled
}

// hasAccountCurrency reports whether the transfer's debit account, which may be closed, has its currency.
func (x *blockRun) hasAccountCurrency(transfer *protocol.Transfer) bool {
	accounts := x.Registry.FindAccountRange(transfer.Debit)
	return accounts != nil && accounts.Currency == transfer.Currency
}

// fillReservationRow completes the row of the step, except for its result, and returns its kind.
func (s *reservationStep) fillReservationRow(row *Row, result protocol.Result) rowKind {
	if result.IsRejection() {
		return kindExtendedTransfer
	}
	row.Firms = [2]protocol.FirmID{s.transfer.Debit.Firm(), s.transfer.Credit.Firm()}
	if s.transfer.Kind == protocol.TransferReservation {
		return KindReservation
	}
	return kindAnswer
}

// countAnswers bounds the rows of appendEndingRows.
func (x *blockRun) countAnswers() (count int) {
	for _, batch := range x.proposed {
		count += batch.answerCount
	}
	return count
}

// appendEndingRows gives each post and void that ended a reservation the row by which the reservation's key finds it.
func (x *blockRun) appendEndingRows() {
	for _, plan := range x.answers {
		key := GetEndingKey(plan.step.transfer.GetPaymentKey())
		x.claimKey(x.HashTransferKey(key), key)
		x.Rows = append(x.Rows, newEndingRow(key, plan.position, uint64(len(x.Rows))-uint64(plan.rowIndex)))
	}
}
