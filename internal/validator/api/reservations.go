package api

import (
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// readEnding is Ledger.GetEnding. It holds no worker, because it may wait for the archive.
func (s *Server) readEnding(c *call, key protocol.TransferKey) (ending *ledger.Entry, head *ledger.Head, err error) {
	err = c.runBlocking(func() (err error) {
		ending, head, err = s.ledger.GetEnding(key)
		return err
	})
	return ending, head, err
}

// waitForEnding returns the ending of the reservation that the path names, if that has one within wait. Whoever may read the
// reservation may read its ending.
func (s *Server) waitForEnding(c *call, wait time.Duration) (*ledger.Entry, error) {
	reservation, err := s.findTransfer(c)
	if err != nil {
		return nil, err
	}
	if reservation.Result != protocol.ResultReserved {
		return nil, newProblem(wire.CodeInvalidRequest, "ID %s has result %s; only a transfer with result reserved has an ending", reservation.Key.ID, reservation.Result)
	}
	if wait > 0 {
		if err := s.acquireStream(c); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(c.request.Context(), wait)
	defer cancel()
	for {
		ending, head, err := s.readEnding(c, reservation.Key)
		if !errors.Is(err, ledger.ErrNotFound) {
			return ending, err
		}
		if ctx.Err() != nil || c.gateErr != nil {
			return nil, c.reportAbsence(head, "reservation %s of firm %d is still open at height %d", reservation.Key.ID, reservation.Key.Firm, head.Header.Height)
		}
		if err := s.waitForNextBlock(ctx, c, head.Header.Height); err != nil {
			return nil, err
		}
	}
}

func (s *Server) getEnding(c *call) error {
	ending, err := s.waitForEnding(c, c.getWait())
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, convertEntry(ending))
}

// proveEnding is proveTransfer for the ending of the reservation that the path names.
func (s *Server) proveEnding(c *call) (*protocol.EntryProof, *wire.Block, error) {
	ending, err := s.waitForEnding(c, 0)
	if err != nil {
		return nil, nil, err
	}
	return s.proveEntry(c, ending.Position, func() (*protocol.EntryProof, error) { return s.ledger.GetEndingProof(ending.Transfer.GetPaymentKey()) })
}

func (s *Server) getEndingProof(c *call) error { return c.writeProof(s.proveEnding) }

func (s *Server) getEndingReceipt(c *call) error { return s.writeReceipt(c, s.proveEnding) }

func (s *Server) getPendingFeed(c *call) error {
	firm, limit, wait, start := c.getFirm(), int(c.getLimit(wire.MaxPageLength)), c.getWait(), c.getListStart()
	if err := s.checkFirm(c, firm); err != nil {
		return err
	}
	readPage := func(cursor ledger.Cursor) (*ledger.EntryPage, error) {
		ctx, cancel := context.WithTimeout(c.request.Context(), wait)
		defer cancel()
		for {
			page, err := s.ledger.ReadPendingFeed(firm, cursor, limit)
			if err != nil || len(page.Entries) > 0 || page.HasMore || ctx.Err() != nil {
				return page, err
			}
			if err := s.waitForNextBlock(ctx, c, page.Head.Header.Height); err != nil {
				return nil, err
			}
			cursor = page.Next
		}
	}
	return s.writeEntryPage(c, start, "transfers", readPage, func(entry *ledger.Entry) (any, error) { return convertEntry(entry), nil })
}

func (c *call) getReservationCursor() (cursor execution.ListCursor) {
	if !c.query.Has("cursor") {
		return cursor
	}
	encoded, err := hex.DecodeString(c.query.Get("cursor"))
	if err != nil || codec.Decode(encoded, &cursor) != nil {
		c.failParameter("cursor %.40q is not the next of a page of reservations", c.query.Get("cursor"))
	}
	return cursor
}

func (s *Server) listReservations(c *call) error {
	firm, limit, start := c.getFirm(), int(c.getLimit(wire.MaxPageLength)), c.getReservationCursor()
	direction := wire.Direction(c.query.Get("direction"))
	if c.query.Has("direction") && direction != wire.DirectionIncoming && direction != wire.DirectionOutgoing {
		c.failParameter("direction is %.16q, expected %s or %s", direction, wire.DirectionIncoming, wire.DirectionOutgoing)
	}
	if err := s.checkFirm(c, firm); err != nil {
		return err
	}
	if err := s.acquireStream(c); err != nil {
		return err
	}
	page, err := s.ledger.ListReservations(firm, direction != wire.DirectionOutgoing, start, limit)
	if err != nil {
		return err
	}
	c.holdPage(recordBytes * len(page.Reservations))
	if err := c.chargeReads(len(page.Reservations) / movementsPerRead); err != nil {
		return err
	}
	fields := wire.ReservationHead{Height: page.Head.Header.Height}
	if page.HasMore {
		fields.Next = hex.EncodeToString(codec.Encode(&page.Next))
	}
	return c.writeJSONList(fields, "reservations", func(emit func(any) error) error {
		for _, open := range page.Reservations {
			payment := protocol.Transfer{
				ID: open.ID, Debit: open.Debit, Credit: open.Credit, Currency: page.Head.Registry.FindAccountRange(open.Debit).Currency, Amount: open.Amount,
			}
			if err := emit(&wire.Reservation{Position: open.Position, Transfer: protocol.NewReservation(payment, open.Deadline, open.HashLock)}); err != nil {
				return err
			}
		}
		return nil
	})
}
