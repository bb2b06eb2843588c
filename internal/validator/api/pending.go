package api

import (
	"context"
	"encoding/hex"
	"errors"
	"net/http"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// readEnding is Ledger.GetEnding. It holds no worker, because it may wait for the archive.
func (s *Server) readEnding(c *call, key protocol.TransferKey) (ending *query.Entry, head *execution.Head, err error) {
	err = c.runBlocking(func() (err error) {
		ending, head, err = s.getReader(c).GetEnding(key)
		return err
	})
	return ending, head, err
}

// waitForEnding returns the ending of the pending transfer that the path names, if that has one within wait. Whoever may read the
// transfer may read its ending.
func (s *Server) waitForEnding(c *call, wait time.Duration) (*query.Entry, error) {
	pending, err := s.findTransfer(c)
	if err != nil {
		return nil, err
	}
	if !pending.Result.IsPending() {
		return nil, newProblem(wire.CodeInvalidRequest, "ID %s has result %s; only a transfer with result reserved or queued has an ending", pending.Key.ID, pending.Result)
	}
	ended, unsubscribe := s.endings.subscribe(pending.Key)
	defer unsubscribe()
	ending, head, err := s.readEnding(c, pending.Key)
	if errors.Is(err, blocklog.ErrNotFound) && wait > 0 && c.gateErr == nil {
		s.waitForSignal(c, ended, wait)
		ending, head, err = s.readEnding(c, pending.Key)
	}
	if errors.Is(err, blocklog.ErrNotFound) {
		return nil, c.reportAbsence(head, "transfer %s of firm %d is still %s at height %d", pending.Key.ID, pending.Key.Firm, pending.Result, head.Header.Height)
	}
	return ending, err
}

func (s *Server) getEnding(c *call) error {
	ending, err := s.waitForEnding(c, c.getWait())
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, convertEntry(ending))
}

// proveEnding is proveTransfer for the ending of the pending transfer that the path names.
func (s *Server) proveEnding(c *call) (*protocol.EntryProof, *wire.Block, error) {
	ending, err := s.waitForEnding(c, 0)
	if err != nil {
		return nil, nil, err
	}
	return s.proveEntry(c, ending.Position, func() (*protocol.EntryProof, error) {
		return s.getReader(c).GetEndingProof(ending.Transfer.GetPaymentKey())
	})
}

func (s *Server) getEndingProof(c *call) error { return c.writeProof(s.proveEnding) }

func (s *Server) getEndingReceipt(c *call) error { return s.writeReceipt(c, s.proveEnding) }

func (s *Server) getPendingFeed(c *call) error {
	return s.writeEntryFeed(c, s.getReader(c).ReadPendingFeed)
}

func (s *Server) getMessages(c *call) error {
	return s.writeEntryFeed(c, s.getReader(c).ReadMessageFeed)
}

// writeEntryFeed answers with a page of readFeed, and waits for up to wait_ms while that is empty.
func (s *Server) writeEntryFeed(c *call, readFeed func(firm protocol.FirmID, start query.Cursor, limit int) (*query.EntryPage, error)) error {
	firm, limit, wait, start := c.getFirm(), int(c.getLimit(wire.MaxPageLength)), c.getWait(), c.getListStart()
	if err := s.checkFirm(c, firm); err != nil {
		return err
	}
	readPage := func(cursor query.Cursor) (*query.EntryPage, error) {
		ctx, cancel := context.WithTimeout(c.request.Context(), wait)
		defer cancel()
		for {
			page, err := readFeed(firm, cursor, limit)
			if err != nil || len(page.Entries) > 0 || page.HasMore || ctx.Err() != nil {
				return page, err
			}
			if err := s.waitForNextBlock(ctx, c, page.Head.Header.Height); err != nil {
				return nil, err
			}
			cursor = page.Next
		}
	}
	return s.writeEntryPage(c, start, "transfers", readPage, func(entry *query.Entry) (any, error) { return convertEntry(entry), nil })
}

func (c *call) getPendingCursor() (cursor execution.ListCursor) {
	if !c.query.Has("cursor") {
		return cursor
	}
	encoded, err := hex.DecodeString(c.query.Get("cursor"))
	if err != nil || codec.Decode(encoded, &cursor) != nil {
		c.failParameter("cursor %.40q is not the next of a page of this list", c.query.Get("cursor"))
	}
	return cursor
}

func (s *Server) listReservations(c *call) error {
	list := query.IncomingReservations
	switch direction := wire.Direction(c.query.Get("direction")); {
	case direction == wire.DirectionOutgoing:
		list = query.OutgoingReservations
	case c.query.Has("direction") && direction != wire.DirectionIncoming:
		c.failParameter("direction is %.16q, expected %s or %s", direction, wire.DirectionIncoming, wire.DirectionOutgoing)
	}
	return s.writePendingPage(c, list, "reservations")
}

func (s *Server) listQueue(c *call) error {
	return s.writePendingPage(c, query.QueuedPayments, "payments")
}

// writePendingPage answers with a page of list, whose elements are in the field listName.
func (s *Server) writePendingPage(c *call, list query.PendingList, listName string) error {
	firm, limit, start := c.getFirm(), int(c.getLimit(wire.MaxPageLength)), c.getPendingCursor()
	if err := s.checkFirm(c, firm); err != nil {
		return err
	}
	if err := s.acquireStream(c); err != nil {
		return err
	}
	page, err := s.ledger.ListPending(firm, list, start, limit)
	if err != nil {
		return err
	}
	c.holdPage(recordBytes * len(page.Transfers))
	if err := c.chargeReads(len(page.Transfers) / movementsPerRead); err != nil {
		return err
	}
	fields := wire.ReservationHead{Height: page.Head.Header.Height}
	if page.HasMore {
		fields.Next = hex.EncodeToString(codec.Encode(&page.Next))
	}
	return c.writeJSONList(fields, listName, func(emit func(any) error) error {
		for _, open := range page.Transfers {
			if err := emit(&wire.Reservation{Position: open.Position, Transfer: open.BuildTransfer(page.Head.Registry.FindAccountRange(open.Debit).Currency)}); err != nil {
				return err
			}
		}
		return nil
	})
}

// hasSettledLater reports whether entry is a pending transfer that a post or settlement has ended.
func (s *Server) hasSettledLater(c *call, entry *query.Entry) (bool, error) {
	if !entry.Result.IsPending() {
		return false, nil
	}
	ending, _, err := s.readEnding(c, entry.Key)
	if errors.Is(err, blocklog.ErrNotFound) {
		return false, nil
	}
	return err == nil && ending.Result == protocol.ResultSettled, err
}
