package execution

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// An open pending transfer has two rows in the state table: its own, and one in its payer's order of deadlines. A firm has a row with
// its counts. No row outlives the last pending transfer that needs it, except those of queue_state.go.

// PendingClass distinguishes reservations from queued payments.
type PendingClass uint8

// The classes, in the order in which a block releases a payer's pending transfers.
const (
	ClassReserved PendingClass = iota
	ClassQueued
	classCount
)

func getPendingClass(kind protocol.TransferKind) PendingClass {
	if kind.ConcernsQueue() {
		return ClassQueued
	}
	return ClassReserved
}

// deadlineKinds are those of the rows in a payer's order of deadlines, by class.
var deadlineKinds = [classCount]statetable.Kind{stateDeadline, stateQueueDeadline}

// buildKey returns the key of a pending transfer's own row. qualifier is the result of getQualifier.
func (c PendingClass) buildKey(payer protocol.FirmID, qualifier uint16, id protocol.TransferID) statetable.Key {
	key := statetable.Key{Kind: stateQueuedPayment, Firm: payer, Counterparty: protocol.FirmID(qualifier), High: binary.BigEndian.Uint64(id[:]), Low: binary.BigEndian.Uint64(id[8:])}
	if c == ClassReserved {
		key.Kind, key.Firm, key.Counterparty = stateReservation, key.Counterparty, payer
	}
	return key
}

// getQualifier returns the payee of a reservation, under which that is listed. For a queued payment it returns the low bits of the debit
// account's number, which keep the rows of one queue in few pages.
func (c PendingClass) getQualifier(debit, credit protocol.AccountID) uint16 {
	if c == ClassReserved {
		return uint16(credit.Firm())
	}
	return uint16(debit.Number())
}

func (c PendingClass) getKey(debit, credit protocol.AccountID, id protocol.TransferID) statetable.Key {
	return c.buildKey(debit.Firm(), c.getQualifier(debit, credit), id)
}

// getPendingKey returns the key of the pending transfer that transfer starts or ends.
func getPendingKey(transfer *protocol.Transfer) statetable.Key {
	return getPendingClass(transfer.Kind).getKey(transfer.Debit, transfer.Credit, transfer.GetPaymentKey().ID)
}

// PendingTransfer is an open reservation or queued payment, with all that its ending depends on. So no ending reads the history.
type PendingTransfer struct {
	ID            protocol.TransferID
	Debit, Credit protocol.AccountID
	Amount        protocol.Amount
	Deadline      protocol.Time
	Position      protocol.Position
	HashLock      *protocol.Hash
	// Queue is nil for a reservation.
	Queue *QueueLink
}

func (p *PendingTransfer) getClass() PendingClass {
	if p.Queue != nil {
		return ClassQueued
	}
	return ClassReserved
}

func (p *PendingTransfer) getKey() statetable.Key {
	return p.getClass().getKey(p.Debit, p.Credit, p.ID)
}

// BuildTransfer returns the transfer that started p, without its reference.
func (p *PendingTransfer) BuildTransfer(currency protocol.Currency) protocol.Transfer {
	payment := protocol.Transfer{ID: p.ID, Debit: p.Debit, Credit: p.Credit, Currency: currency, Amount: p.Amount}
	if p.Queue != nil {
		return protocol.NewQueueable(payment, p.Deadline, p.Queue.Priority)
	}
	return protocol.NewReservation(payment, p.Deadline, p.HashLock)
}

// Code implements codec.Message for the value of its row, whose key has the ID and the class.
func (p *PendingTransfer) Code(c *codec.Coder) {
	codec.Uint64(c, &p.Debit)
	codec.Uint64(c, &p.Credit)
	codec.Uint64(c, &p.Amount)
	codec.Uint64(c, &p.Deadline)
	codec.Uint64(c, &p.Position.Height)
	codec.Uint32(c, &p.Position.Index)
	if p.Queue != nil {
		p.Queue.code(c)
	} else {
		codec.Optional(c, &p.HashLock, (*protocol.Hash).Code)
	}
}

// decodeStateRow leaves value unchanged for a tombstone.
func decodeStateRow(row statetable.Row, value codec.Message) error {
	if row.IsTombstone() {
		return nil
	}
	if err := codec.Decode(row.Value, value); err != nil {
		return fmt.Errorf("%w: row %s of the state table: %w", store.ErrDamaged, row.Key, err)
	}
	return nil
}

// readStateRow is decodeStateRow for the row of key in table.
func readStateRow(table StateTable, key statetable.Key, value codec.Message) error {
	encoded, err := table.FindStateValue(key)
	if err != nil {
		return err
	}
	return decodeStateRow(statetable.Row{Key: key, Value: encoded}, value)
}

// decodePending returns nil for a tombstone.
func decodePending(row statetable.Row) (*PendingTransfer, error) {
	if row.IsTombstone() {
		return nil, nil
	}
	pending := new(PendingTransfer)
	binary.BigEndian.PutUint64(pending.ID[:], row.Key.High)
	binary.BigEndian.PutUint64(pending.ID[8:], row.Key.Low)
	if row.Key.Kind == stateQueuedPayment {
		pending.Queue = new(QueueLink)
	}
	if err := decodeStateRow(row, pending); err != nil {
		return nil, err
	}
	if pending.getKey() != row.Key || pending.Queue != nil && int(pending.Queue.Priority) >= priorityCount {
		return nil, newWrongRowError(row.Key)
	}
	return pending, nil
}

// newWrongRowError reports a row with a valid checksum that no execution writes, as faulty memory can leave it.
func newWrongRowError(key statetable.Key) error {
	return fmt.Errorf("%w: row %s of the state table contradicts its key or another row", store.ErrDamaged, key)
}

// findPending returns nil unless table has a pending transfer with key.
func findPending(table StateTable, key statetable.Key) (*PendingTransfer, error) {
	value, err := table.FindStateValue(key)
	if err != nil {
		return nil, err
	}
	return decodePending(statetable.Row{Key: key, Value: value})
}

// readPending is findPending for a key that another row of table names.
func readPending(table StateTable, key statetable.Key) (*PendingTransfer, error) {
	pending, err := findPending(table, key)
	if err == nil && pending == nil {
		err = fmt.Errorf("%w: the state table lacks row %s", store.ErrDamaged, key)
	}
	return pending, err
}

// FindEndedTransfer returns nil unless the entry is a post, void or cancellation, and names a pending transfer that is open in table.
func (e *Entry) FindEndedTransfer(table StateTable) (*PendingTransfer, error) {
	if e.extension == nil || !e.GetTransfer().Kind.IsSignedEnding() {
		return nil, nil
	}
	return findPending(table, getPendingKey(e.GetTransfer()))
}

// ListCursor is a lower bound in one list of a firm's pending transfers. The zero value is its start.
type ListCursor struct {
	Counterparty protocol.FirmID
	High, Low    uint64
}

// Code implements codec.Message.
func (l *ListCursor) Code(c *codec.Coder) {
	codec.Uint16(c, &l.Counterparty)
	codec.Uint64(c, &l.High)
	codec.Uint64(c, &l.Low)
}

func newListCursor(key statetable.Key) ListCursor {
	return ListCursor{Counterparty: key.Counterparty, High: key.High, Low: key.Low}
}

func (l ListCursor) getStateKey(kind statetable.Kind, firm protocol.FirmID) statetable.Key {
	return statetable.Key{Kind: kind, Firm: firm, Counterparty: l.Counterparty, High: l.High, Low: l.Low}
}

func (l ListCursor) isBelow(other ListCursor) bool {
	return l.getStateKey(0, 0).Compare(other.getStateKey(0, 0)) < 0
}

// endOfList is above the cursor of every pending transfer.
var endOfList = ListCursor{Counterparty: protocol.MaxFirms}

// getDeadlineCursor returns that of p among its payer's pending transfers of its class.
func (p *PendingTransfer) getDeadlineCursor() ListCursor {
	return ListCursor{High: uint64(p.Deadline), Low: p.Position.Height<<24 | uint64(p.Position.Index)}
}

// deadlineValue is the value of a row in a payer's order of deadlines.
type deadlineValue struct {
	qualifier uint16
	id        protocol.TransferID
}

func (v *deadlineValue) Code(c *codec.Coder) {
	codec.Uint16(c, &v.qualifier)
	c.Fixed(v.id[:])
}

// PendingPage is a part of one list of a firm's pending transfers.
type PendingPage struct {
	Transfers []*PendingTransfer
	// Next is the cursor at which the following page starts.
	Next ListCursor
}

// stateReadsPerTask take about a millisecond if each reads a file.
const stateReadsPerTask = 128

// listPending returns the first limit pending transfers of firm's rows of kind, from start to before end. limit is positive.
func listPending(table StateTable, kind statetable.Kind, firm protocol.FirmID, start, end ListCursor, limit int) (PendingPage, error) {
	rows, err := table.ListStateRows(statetable.Range{Start: start.getStateKey(kind, firm), End: end.getStateKey(kind, firm)}, limit, nil)
	if err != nil {
		return PendingPage{}, err
	}
	page := PendingPage{Transfers: make([]*PendingTransfer, len(rows)), Next: end}
	if len(rows) == limit {
		page.Next = newListCursor(rows[limit-1].Key.Next())
	}
	return page, parallel.RunChunks(len(rows), stateReadsPerTask, func(start, end int) (err error) {
		for index := start; index < end && err == nil; index++ {
			page.Transfers[index], err = readListedTransfer(table, rows[index])
		}
		return err
	})
}

func readListedTransfer(table StateTable, row statetable.Row) (*PendingTransfer, error) {
	if row.Key.Kind == stateReservation {
		return decodePending(row)
	}
	class := PendingClass(slices.Index(deadlineKinds[:], row.Key.Kind))
	var deadline deadlineValue
	if err := decodeStateRow(row, &deadline); err != nil {
		return nil, err
	}
	return readPending(table, class.buildKey(row.Key.Firm, deadline.qualifier, deadline.id))
}

// ListIncomingReservations returns the first limit open reservations to payee from start on, by payer and ID.
func ListIncomingReservations(table StateTable, payee protocol.FirmID, start ListCursor, limit int) (PendingPage, error) {
	return listPending(table, stateReservation, payee, start, endOfList, limit)
}

// ListOutgoing returns the first limit open pending transfers of payer from start on, by deadline and position.
func (c PendingClass) ListOutgoing(table StateTable, payer protocol.FirmID, start ListCursor, limit int) (PendingPage, error) {
	var summary firmSummary
	if err := readStateRow(table, getFirmSummaryKey(payer), &summary); err != nil || summary.outgoing[c].count == 0 {
		return PendingPage{Next: endOfList}, err
	}
	return listPending(table, deadlineKinds[c], payer, summary.outgoing[c].clampCursor(start), endOfList, limit)
}

// listSummary describes one list of a firm's pending transfers. It is zero for an empty list.
type listSummary struct {
	count uint32
	// No element precedes start. That spares releases the tombstones of the earlier ones.
	start ListCursor
}

func (s *listSummary) clampCursor(cursor ListCursor) ListCursor {
	if cursor.isBelow(s.start) {
		return s.start
	}
	return cursor
}

func (s *listSummary) addElement(cursor ListCursor) {
	if s.count == 0 || cursor.isBelow(s.start) {
		s.start = cursor
	}
	s.count++
}

func (s *listSummary) removeElement() {
	if s.count--; s.count == 0 {
		s.start = ListCursor{}
	}
}

// firmSummary describes a firm's pending transfers.
type firmSummary struct {
	outgoing [classCount]listSummary
	incoming listSummary // of reservations
	// With hasRevokedKey, a revoked key may have signed the queued payments from revokedStart on.
	hasRevokedKey bool
	revokedStart  ListCursor
	accountLists  [accountListCount]accountList
	// wakeCount accounts at the start of listSweep have not been examined since a firm's resumption.
	wakeCount uint64
}

func (s *firmSummary) Code(c *codec.Coder) {
	for _, list := range [...]*listSummary{&s.outgoing[ClassReserved], &s.outgoing[ClassQueued], &s.incoming} {
		codec.Uint32(c, &list.count)
		list.start.Code(c)
	}
	c.Bool(&s.hasRevokedKey)
	s.revokedStart.Code(c)
	for index := range s.accountLists {
		codec.Uint64(c, &s.accountLists[index].start)
		codec.Uint64(c, &s.accountLists[index].end)
	}
	if s.wakeCount > 0 || c.IsDecoding() && c.Remaining() > 0 {
		codec.Uint64(c, &s.wakeCount)
	}
}

func getFirmSummaryKey(firm protocol.FirmID) statetable.Key {
	return statetable.Key{Kind: stateFirmSummary, Firm: firm}
}
