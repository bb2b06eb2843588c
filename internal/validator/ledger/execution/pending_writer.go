package execution

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/hashtable"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// pendingWriter holds what a block has changed of the pending transfers. It reads no state: each call brings what the parent
// block left. So it runs beside the goroutine that claims IDs, and turns into rows of the state table only at the block's end.
type pendingWriter struct {
	reservedAmounts BalanceTable
	pending         hashtable.Table[statetable.Key, changedPending]
	// queueGrowth has the change of each queue's length, by priority.
	queueGrowth map[protocol.AccountID][priorityCount]int
	// firms and parentFirms are by firm. firms grows if the block admits one.
	firms, parentFirms []firmSummary
}

// changedPending is a transfer that the block opened, ended, relinked in its queue, or only read. A queued one is the block's own copy.
type changedPending struct {
	*PendingTransfer
	wasOpen, isOpen, isRelinked bool
}

func newPendingWriter(parentFirms []firmSummary) pendingWriter {
	return pendingWriter{
		reservedAmounts: hashtable.New[protocol.AccountID, protocol.Amount](0), pending: hashtable.New[statetable.Key, changedPending](0),
		queueGrowth: make(map[protocol.AccountID][priorityCount]int), firms: slices.Clone(parentFirms), parentFirms: parentFirms,
	}
}

func (w *pendingWriter) obtainSummary(firm protocol.FirmID) *firmSummary {
	if missingCount := int(firm) + 1 - len(w.firms); missingCount > 0 {
		w.firms = append(w.firms, make([]firmSummary, missingCount)...)
	}
	return &w.firms[firm]
}

// hasOutgoing reports whether firm is the payer of an open pending transfer of class.
func (w *pendingWriter) hasOutgoing(class PendingClass, firm protocol.FirmID) bool {
	return int(firm) < len(w.firms) && w.firms[firm].outgoing[class].count > 0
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

// findOpenTransfer returns nil unless the pending transfer of step is open now.
func (w *pendingWriter) findOpenTransfer(step *pendingStep) *PendingTransfer {
	changed, isChanged := w.pending.FindValue(step.hash, step.key)
	switch {
	case !isChanged:
		return step.stored
	case changed.isOpen:
		return changed.PendingTransfer
	}
	return nil
}

// addQueueGrowth leaves the links of the queue to linkQueues, which can read state.
func (w *pendingWriter) addQueueGrowth(payment *PendingTransfer, count int) {
	growth := w.queueGrowth[payment.Debit]
	growth[payment.Queue.Priority] += count
	w.queueGrowth[payment.Debit] = growth
}

// openPending adds a transfer whose ID is unused. hash is that of its key. Only a reservation needs storedReserved.
func (w *balanceWriter) openPending(pending *PendingTransfer, hash uint64, storedReserved protocol.Amount) {
	w.pending.SetValue(hash, pending.getKey(), changedPending{PendingTransfer: pending, isOpen: true})
	w.obtainSummary(pending.Debit.Firm()).outgoing[pending.getClass()].addElement(pending.getDeadlineCursor())
	if pending.Queue != nil {
		w.addQueueGrowth(pending, 1)
		return
	}
	w.addReservedAmount(pending.Debit, storedReserved, pending.Amount)
	w.obtainSummary(pending.Credit.Firm()).incoming.addElement(ListCursor{})
}

// endPending is the inverse of openPending.
func (w *balanceWriter) endPending(pending *PendingTransfer, hash uint64, storedReserved protocol.Amount) {
	changed, isNew := w.pending.EnsureValue(hash, pending.getKey())
	if changed.isOpen = false; isNew {
		changed.PendingTransfer, changed.wasOpen = pending, true
	}
	payer := &w.firms[pending.Debit.Firm()]
	payer.outgoing[pending.getClass()].removeElement()
	if pending.Queue == nil {
		w.addReservedAmount(pending.Debit, storedReserved, -pending.Amount)
		w.firms[pending.Credit.Firm()].incoming.removeElement()
		return
	}
	if isNew {
		// Other executions share what a batch has prefetched.
		changed.PendingTransfer = new(*pending)
		changed.Queue = new(*pending.Queue)
	}
	if w.addQueueGrowth(pending, -1); payer.outgoing[ClassQueued].count == 0 {
		payer.hasRevokedKey, payer.revokedStart = false, ListCursor{}
	}
}

// rowWriter encodes values into shared buffers, which spares each row an allocation.
type rowWriter struct {
	changes  *statetable.Changes
	buffer   []byte
	number   numberValue
	rowCount int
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
	w.rowCount++
}

// setAmount sets the row of kind for account, or deletes it if amount is 0.
func (w *rowWriter) setAmount(kind AccountAmount, account protocol.AccountID, amount protocol.Amount) {
	w.number = numberValue(amount)
	w.setRow(kind.GetKey(account), &w.number, amount != 0)
}

// numberValue is the value of a row that has one 64-bit number.
type numberValue uint64

func (v *numberValue) Code(c *codec.Coder) { codec.Uint64(c, v) }

// storeRows sets the rows of all that differs from the parent block's state, and those of the reserved amounts that were written.
func (w *pendingWriter) storeRows(rows *rowWriter) {
	rows.changes.Grow(2*len(w.pending.Entries) + len(w.reservedAmounts.Entries))
	var deadline deadlineValue
	for index := range w.pending.Entries {
		key, changed := w.pending.Entries[index].Key, w.pending.Entries[index].Value
		if changed.isOpen != changed.wasOpen {
			class := changed.getClass()
			deadline = deadlineValue{qualifier: class.getQualifier(changed.Debit, changed.Credit), id: changed.ID}
			rows.setRow(changed.getDeadlineCursor().getStateKey(deadlineKinds[class], changed.Debit.Firm()), &deadline, changed.isOpen)
		}
		if changed.isOpen != changed.wasOpen || changed.isOpen && changed.isRelinked {
			rows.setRow(key, changed.PendingTransfer, changed.isOpen)
		}
	}
	for _, entry := range w.reservedAmounts.Entries {
		rows.setAmount(ReservedAmount, entry.Key, entry.Value)
	}
	parentFirms := append(w.parentFirms, make([]firmSummary, len(w.firms)-len(w.parentFirms))...)
	for firm := range w.firms {
		if summary := &w.firms[firm]; *summary != parentFirms[firm] {
			rows.setRow(getFirmSummaryKey(protocol.FirmID(firm)), summary, *summary != firmSummary{})
		}
	}
}
