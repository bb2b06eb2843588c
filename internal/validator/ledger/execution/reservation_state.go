package execution

import (
	"encoding/binary"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// An open reservation has two rows in the state table: its own, under its payee, and one in its payer's order of deadlines. An
// account has a row with its reserved amount, and a firm one with its counts. No row outlives the last reservation that needs it.

// ReservationKey identifies an open reservation.
type ReservationKey struct {
	Payee, Payer protocol.FirmID
	ID           protocol.TransferID
}

// getReservationKey returns the key of the reservation that transfer is, or that it answers.
func getReservationKey(transfer *protocol.Transfer) ReservationKey {
	payment := transfer.GetPaymentKey()
	return ReservationKey{Payee: transfer.Credit.Firm(), Payer: payment.Firm, ID: payment.ID}
}

func (k ReservationKey) getStateKey() statetable.Key {
	return statetable.Key{
		Kind: stateReservation, Firm: k.Payee, Counterparty: k.Payer, High: binary.BigEndian.Uint64(k.ID[:]), Low: binary.BigEndian.Uint64(k.ID[8:]),
	}
}

func decodeReservationKey(key statetable.Key) ReservationKey {
	decoded := ReservationKey{Payee: key.Firm, Payer: key.Counterparty}
	binary.BigEndian.PutUint64(decoded.ID[:], key.High)
	binary.BigEndian.PutUint64(decoded.ID[8:], key.Low)
	return decoded
}

// Reservation is an open reservation, with all that its ending depends on. So no ending reads the history.
type Reservation struct {
	ID            protocol.TransferID
	Debit, Credit protocol.AccountID
	Amount        protocol.Amount
	Deadline      protocol.Time
	Position      protocol.Position
	HashLock      *protocol.Hash
}

// GetKey returns the key of r.
func (r *Reservation) GetKey() ReservationKey {
	return ReservationKey{Payee: r.Credit.Firm(), Payer: r.Debit.Firm(), ID: r.ID}
}

// Code implements codec.Message for the value of its row, whose key has the ID.
func (r *Reservation) Code(c *codec.Coder) {
	codec.Uint64(c, &r.Debit)
	codec.Uint64(c, &r.Credit)
	codec.Uint64(c, &r.Amount)
	codec.Uint64(c, &r.Deadline)
	codec.Uint64(c, &r.Position.Height)
	codec.Uint32(c, &r.Position.Index)
	codec.Optional(c, &r.HashLock, (*protocol.Hash).Code)
}

func decodeStateRow(row statetable.Row, value codec.Message) error {
	if err := codec.Decode(row.Value, value); err != nil {
		return fmt.Errorf("%w: row %s of the state table: %w", store.ErrDamaged, row.Key, err)
	}
	return nil
}

func decodeReservation(row statetable.Row) (Reservation, error) {
	reservation := Reservation{ID: decodeReservationKey(row.Key).ID}
	return reservation, decodeStateRow(row, &reservation)
}

// decodeOpenReservation returns nil for a tombstone.
func decodeOpenReservation(row statetable.Row) (*Reservation, error) {
	if row.IsTombstone() {
		return nil, nil
	}
	reservation, err := decodeReservation(row)
	return &reservation, err
}

// FindAnsweredReservation returns nil unless the entry is a post or void, and names a reservation that is open in table.
func (e *Entry) FindAnsweredReservation(table StateTable) (*Reservation, error) {
	if e.extension == nil || !e.GetTransfer().Kind.IsAnswer() {
		return nil, nil
	}
	key := getReservationKey(e.GetTransfer()).getStateKey()
	value, err := table.FindStateValue(key)
	if err != nil {
		return nil, err
	}
	return decodeOpenReservation(statetable.Row{Key: key, Value: value})
}

// ListCursor is a lower bound in one firm's incoming or outgoing reservations. The zero value is their start.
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

// endOfList is above the cursor of every reservation.
var endOfList = ListCursor{Counterparty: protocol.MaxFirms}

// getDeadlineCursor returns that of r among its payer's reservations.
func (r *Reservation) getDeadlineCursor() ListCursor {
	return ListCursor{High: uint64(r.Deadline), Low: r.Position.Height<<24 | uint64(r.Position.Index)}
}

// deadlineValue is the value of a row in a payer's order of deadlines.
type deadlineValue ReservationKey

func (v *deadlineValue) Code(c *codec.Coder) {
	codec.Uint16(c, &v.Payee)
	c.Fixed(v.ID[:])
}

// ReservationPage is a part of a firm's open reservations.
type ReservationPage struct {
	Reservations []Reservation
	// Next is the cursor at which the following page starts.
	Next ListCursor
}

// listReservations returns the first limit reservations of firm's rows of kind, from start to before end. limit is positive.
func listReservations(table StateTable, kind statetable.Kind, firm protocol.FirmID, start, end ListCursor, limit int) (ReservationPage, error) {
	rows, err := table.ListStateRows(statetable.Range{Start: start.getStateKey(kind, firm), End: end.getStateKey(kind, firm)}, limit, nil)
	if err != nil {
		return ReservationPage{}, err
	}
	page := ReservationPage{Reservations: make([]Reservation, len(rows)), Next: end}
	if len(rows) == limit {
		page.Next = newListCursor(rows[limit-1].Key.Next())
	}
	// The row of each deadline's reservation can take a disk read.
	const rowsPerTask = 128
	return page, parallel.RunChunks(len(rows), rowsPerTask, func(start, end int) (err error) {
		for index := start; index < end && err == nil; index++ {
			if kind == stateDeadline {
				rows[index], err = findRowOfDeadline(table, rows[index])
			}
			if err == nil {
				page.Reservations[index], err = decodeReservation(rows[index])
			}
		}
		return err
	})
}

func findRowOfDeadline(table StateTable, deadline statetable.Row) (row statetable.Row, err error) {
	key := ReservationKey{Payer: deadline.Key.Firm}
	if err := decodeStateRow(deadline, (*deadlineValue)(&key)); err != nil {
		return row, err
	}
	row.Key = key.getStateKey()
	row.Value, err = table.FindStateValue(row.Key)
	return row, err
}

// ListIncomingReservations returns the first limit open reservations to payee from start on, by payer and ID.
func ListIncomingReservations(table StateTable, payee protocol.FirmID, start ListCursor, limit int) (ReservationPage, error) {
	return listReservations(table, stateReservation, payee, start, endOfList, limit)
}

// ListOutgoingReservations returns the first limit open reservations of payer from start on, by deadline and position.
func ListOutgoingReservations(table StateTable, payer protocol.FirmID, start ListCursor, limit int) (ReservationPage, error) {
	summary, err := readFirmSummary(table, payer)
	if err != nil || summary.outgoingCount == 0 {
		return ReservationPage{Next: endOfList}, err
	}
	if start.isBelow(summary.outgoingStart) {
		start = summary.outgoingStart
	}
	return listReservations(table, stateDeadline, payer, start, endOfList, limit)
}

// firmSummary describes a firm's open reservations. It is zero for a direction without any.
type firmSummary struct {
	outgoingCount, incomingCount uint32
	// No open reservation precedes these cursors. They spare releases the tombstones of the earlier ones.
	outgoingStart, incomingStart ListCursor
}

func (s *firmSummary) Code(c *codec.Coder) {
	codec.Uint32(c, &s.outgoingCount)
	codec.Uint32(c, &s.incomingCount)
	s.outgoingStart.Code(c)
	s.incomingStart.Code(c)
}

func getFirmSummaryKey(firm protocol.FirmID) statetable.Key {
	return statetable.Key{Kind: stateFirmSummary, Firm: firm}
}

func readFirmSummary(table StateTable, firm protocol.FirmID) (summary firmSummary, err error) {
	row := statetable.Row{Key: getFirmSummaryKey(firm)}
	if row.Value, err = table.FindStateValue(row.Key); err != nil || row.IsTombstone() {
		return summary, err
	}
	return summary, decodeStateRow(row, &summary)
}

// ReservedAmountKeys has the key of every account's reserved amount. Its value is encoded as that of a counter.
var ReservedAmountKeys = statetable.Range{Start: statetable.Key{Kind: stateReservedAmount}, End: statetable.Key{Kind: stateReservedAmount + 1}}

// GetReservedAmountKey returns the key of the sum of the open reservations that debit account.
func GetReservedAmountKey(account protocol.AccountID) statetable.Key {
	return statetable.Key{Kind: stateReservedAmount, Firm: account.Firm(), High: account.Number()}
}

// GetReservedAccount is the inverse of GetReservedAmountKey.
func GetReservedAccount(key statetable.Key) protocol.AccountID {
	return protocol.NewAccountID(key.Firm, key.High)
}
