package execution

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/hashtable"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// reservationWriter holds what a block has changed of the reservations. It reads no state: each call brings what the parent
// block left. So it runs beside the goroutine that claims IDs, and turns into rows of the state table only at the block's end.
type reservationWriter struct {
	reservedAmounts BalanceTable
	reservations    hashtable.Table[statetable.Key, changedReservation]
	// firms and parentFirms are by firm. firms grows if the block admits one.
	firms, parentFirms []firmSummary
}

// changedReservation is one that the block opened, ended, or both.
type changedReservation struct {
	*Reservation
	wasOpen, isOpen bool
}

func newReservationWriter(parentFirms []firmSummary) reservationWriter {
	return reservationWriter{
		reservedAmounts: hashtable.New[protocol.AccountID, protocol.Amount](0), reservations: hashtable.New[statetable.Key, changedReservation](0),
		firms: slices.Clone(parentFirms), parentFirms: parentFirms,
	}
}

func (w *reservationWriter) obtainSummary(firm protocol.FirmID) *firmSummary {
	if missingCount := int(firm) + 1 - len(w.firms); missingCount > 0 {
		w.firms = append(w.firms, make([]firmSummary, missingCount)...)
	}
	return &w.firms[firm]
}

// hasOutgoing reports whether an account of firm has a reserved amount.
func (w *reservationWriter) hasOutgoing(firm protocol.FirmID) bool {
	return int(firm) < len(w.firms) && w.firms[firm].outgoingCount > 0
}

// getReservedAmount returns the current reserved amount of account. stored is that after the parent block.
func (w *balanceWriter) getReservedAmount(account protocol.AccountID, stored protocol.Amount) protocol.Amount {
	if len(w.reservedAmounts.Entries) == 0 {
		return stored
	}
	if amount, isChanged := w.reservedAmounts.FindValue(w.hasher.HashAccount(account), account); isChanged {
		return amount
	}
	return stored
}

func (w *balanceWriter) addReservedAmount(account protocol.AccountID, stored, added protocol.Amount) {
	amount, isNew := w.reservedAmounts.EnsureValue(w.hasher.HashAccount(account), account)
	if isNew {
		*amount = stored
	}
	*amount += added
}

// findOpenReservation returns nil unless the reservation of step is open now.
func (w *reservationWriter) findOpenReservation(step *reservationStep) *Reservation {
	changed, isChanged := w.reservations.FindValue(step.hash, step.key)
	switch {
	case !isChanged:
		return step.stored
	case changed.isOpen:
		return changed.Reservation
	}
	return nil
}

// openReservation adds one whose ID is unused. hash is that of its state key.
func (w *balanceWriter) openReservation(reservation *Reservation, hash uint64, storedReserved protocol.Amount) {
	key := reservation.GetKey()
	w.reservations.SetValue(hash, key.getStateKey(), changedReservation{Reservation: reservation, isOpen: true})
	w.addReservedAmount(reservation.Debit, storedReserved, reservation.Amount)
	payer := w.obtainSummary(key.Payer)
	if cursor := reservation.getDeadlineCursor(); payer.outgoingCount == 0 || cursor.isBelow(payer.outgoingStart) {
		payer.outgoingStart = cursor
	}
	payer.outgoingCount++
	payee := w.obtainSummary(key.Payee)
	payee.incomingCount, payee.incomingStart = payee.incomingCount+1, ListCursor{}
}

// endReservation frees all of an open reservation's amount.
func (w *balanceWriter) endReservation(reservation *Reservation, hash uint64, storedReserved protocol.Amount) {
	key := reservation.GetKey()
	changed, isNew := w.reservations.EnsureValue(hash, key.getStateKey())
	*changed = changedReservation{Reservation: reservation, wasOpen: isNew}
	w.addReservedAmount(reservation.Debit, storedReserved, -reservation.Amount)
	payer, payee := &w.firms[key.Payer], &w.firms[key.Payee]
	payer.outgoingCount--
	payee.incomingCount--
	if payer.outgoingCount == 0 {
		payer.outgoingStart = ListCursor{}
	}
	if payee.incomingCount == 0 {
		payee.incomingStart = ListCursor{}
	}
}

// rowWriter encodes values into shared buffers, which spares each row an allocation.
type rowWriter struct {
	changes *statetable.Changes
	buffer  []byte
}

// setRow deletes the row of key unless exists.
func (w *rowWriter) setRow(key statetable.Key, value codec.Message, exists bool) {
	const bufferBytes = 16 << 10
	row := statetable.Row{Key: key}
	if exists {
		if cap(w.buffer) < statetable.MaxValueBytes {
			w.buffer = make([]byte, 0, bufferBytes)
		}
		encoded := codec.Append(w.buffer, value)
		row.Value, w.buffer = slices.Clip(encoded), encoded[len(encoded):]
	}
	w.changes.SetRow(row)
}

// storeRows sets the rows of all that differs from the parent block's state, and those of the reserved amounts that were written.
func (w *reservationWriter) storeRows(changes *statetable.Changes) {
	changes.Grow(2*len(w.reservations.Entries) + len(w.reservedAmounts.Entries))
	rows := rowWriter{changes: changes}
	var deadline deadlineValue
	for index := range w.reservations.Entries {
		entry := &w.reservations.Entries[index]
		if changed := entry.Value; changed.isOpen != changed.wasOpen {
			deadline = deadlineValue(changed.GetKey())
			rows.setRow(entry.Key, changed.Reservation, changed.isOpen)
			rows.setRow(changed.getDeadlineCursor().getStateKey(stateDeadline, deadline.Payer), &deadline, changed.isOpen)
		}
	}
	var amount protocol.Amount
	codeAmount := codec.Func(func(c *codec.Coder) { codec.Uint64(c, &amount) })
	for _, entry := range w.reservedAmounts.Entries {
		amount = entry.Value
		rows.setRow(GetReservedAmountKey(entry.Key), codeAmount, amount != 0)
	}
	parentFirms := append(w.parentFirms, make([]firmSummary, len(w.firms)-len(w.parentFirms))...)
	for firm := range w.firms {
		if summary := &w.firms[firm]; *summary != parentFirms[firm] {
			rows.setRow(getFirmSummaryKey(protocol.FirmID(firm)), summary, *summary != firmSummary{})
		}
	}
}
