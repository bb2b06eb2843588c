package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	feedPath = "/v1/firms/{firm}/feed"
	// historyPageLength bounds the movements that a stream holds while its reader is slow.
	historyPageLength = 256
	// progressInterval keeps an event stream alive while no block is certified.
	progressInterval = 10 * time.Second
	movementsPerRead = 10
)

func convertMovement(movement *query.Movement) *wire.Movement {
	converted := &wire.Movement{
		Next: wire.Cursor(movement.Cursor + 1), Position: movement.Position, Timestamp: movement.Timestamp,
		Account: movement.Account, Currency: movement.Currency, Amount: movement.Amount, Balance: movement.Balance,
		Transfer: movement.Transfer,
	}
	if transfer := movement.AgentTransfer; transfer != nil {
		converted.Funding = &wire.Funding{Firm: movement.AgentFirm, ID: transfer.ID, Reference: transfer.Reference}
	}
	return converted
}

// listStart is where a request starts a feed or a list: at fromHeight, or at cursor if that is 0.
type listStart struct {
	cursor     wire.Cursor
	fromHeight uint64
}

func (c *call) getListStart() (start listStart) {
	start.fromHeight = c.getQueryUint("from_height", 0, 1, maxHeight)
	c.rejectBoth("cursor", "from_height")
	if lastEventID := c.request.Header.Get("Last-Event-ID"); lastEventID != "" {
		c.parseText(lastEventID, &start.cursor)
		start.fromHeight = 0
	} else if c.query.Has("cursor") {
		c.parseText(c.query.Get("cursor"), &start.cursor)
	}
	return start
}

// resolveStart returns the cursor of start, once this validator has reached it.
func (s *Server) resolveStart(c *call, start listStart) (wire.Cursor, error) {
	if start.fromHeight == 0 {
		return start.cursor, s.waitForCursor(c, start.cursor)
	}
	if err := s.waitForHeight(c, start.fromHeight-1); err != nil {
		return 0, err
	}
	cursor, err := s.ledger.GetCursor(start.fromHeight)
	return wire.Cursor(cursor), err
}

// checkFirm checks the parameters, the caller's access to firm, and that firm exists.
func (s *Server) checkFirm(c *call, firm protocol.FirmID) error {
	if err := c.checkParameters(firm); err != nil {
		return err
	}
	if head := s.ledger.Head(); head.Registry.GetFirm(firm) == nil {
		return c.reportAbsence(head, "firm %d does not exist at height %d", firm, head.Header.Height)
	}
	return nil
}

// getFeed reads the feed from the ledger, never from a queue. So it has no gap, resumes at any validator,
// and costs the ledger nothing while its reader stalls.
func (s *Server) getFeed(c *call) error {
	firm, limit, wait := c.getFirm(), int(c.getLimit(wire.MaxPageLength)), c.getWait()
	start := c.getListStart()
	if err := s.checkFirm(c, firm); err != nil {
		return err
	}
	cursor, err := s.resolveStart(c, start)
	if err != nil {
		return err
	}
	if err := s.acquireStreamAtCursor(c, cursor); err != nil {
		return err
	}
	if c.isEventStream() {
		return c.writeStream(wire.MediaTypeEvents, func(output *stream) error { return s.writeFeedEvents(c, output, firm, cursor) })
	}
	ctx, cancel := context.WithTimeout(c.request.Context(), wait)
	defer cancel()
	for {
		movements, progress, err := s.readFeed(c, firm, cursor, limit)
		if err != nil {
			return err
		}
		if len(movements) == 0 && !progress.HasMore && ctx.Err() == nil {
			if err := s.waitForNextBlock(ctx, c, progress.Height); err != nil {
				return err
			}
			cursor = progress.Next
			continue
		}
		c.showsHead = !progress.HasMore
		return c.writeJSONList(progress, "movements", func(emit func(any) error) error {
			for index := range movements {
				if err := emit(convertMovement(&movements[index])); err != nil {
					return err
				}
			}
			return nil
		})
	}
}

// waitForNextBlock returns nil once a block follows height or ctx ends, unless the gate has closed meanwhile.
// A feed that has started in the archive is live from here on.
func (s *Server) waitForNextBlock(ctx context.Context, c *call, height uint64) error {
	if err := c.setStreamClass(streamPages); err != nil {
		return err
	}
	return c.runBlocking(func() error {
		if _, err := s.ledger.WaitForHeight(ctx, height+1); errors.Is(err, query.ErrClosed) {
			return err
		}
		s.updateGate(c)
		return c.gateErr
	})
}

func (c *call) isEventStream() bool {
	return c.request.Pattern == feedPath && c.prefersMediaType(wire.MediaTypeEvents)
}

// writeRetryEvent ends an event stream with a retryable problem, which is one line. A standard EventSource reconnects after
// a stream that ends, but never after a status other than 200.
func (c *call) writeRetryEvent(retryAfterSeconds int, problem []byte) {
	if !c.hasStarted {
		c.startResponse(http.StatusOK, wire.MediaTypeEvents)
	}
	fmt.Fprintf(c.writer, "retry: %d\nevent: %s\ndata: %s\n", 1000*retryAfterSeconds, wire.EventProblem, problem)
}

func (s *Server) readFeed(c *call, firm protocol.FirmID, cursor wire.Cursor, limit int) ([]query.Movement, wire.Checkpoint, error) {
	page, err := s.getReader(c).ReadFeed(firm, query.Cursor(cursor), limit)
	if err != nil {
		return nil, wire.Checkpoint{}, err
	}
	c.holdPage(measureMovements(page.Movements))
	progress := wire.Checkpoint{Next: wire.Cursor(page.Next), Height: page.Head.Header.Height, HasMore: page.HasMore, StaleMillis: c.staleMillis}
	if err := c.recheckAccess(); err != nil {
		return nil, progress, err
	}
	return page.Movements, progress, c.chargeReads(len(page.Movements) / movementsPerRead)
}

func (s *Server) writeFeedEvents(c *call, output *stream, firm protocol.FirmID, cursor wire.Cursor) error {
	var event bytes.Buffer
	encoder := json.NewEncoder(&event)
	// Each write of output has only whole events. A client would take the ID of an incomplete one for that of the problem after it.
	writeEvent := func(name string, id wire.Cursor, data any) error {
		event.Reset()
		fmt.Fprintf(&event, "id: %d\nevent: %s\ndata: ", uint64(id), name)
		if err := errors.Join(encoder.Encode(data), event.WriteByte('\n')); err != nil {
			return err
		}
		if event.Len() > output.Available() {
			_ = output.Flush() // Write returns the error.
		}
		_, err := output.Write(event.Bytes())
		return err
	}
	for c.request.Context().Err() == nil {
		movements, progress, err := s.readFeed(c, firm, cursor, historyPageLength)
		if err != nil {
			return err
		}
		for index := range movements {
			movement := convertMovement(&movements[index])
			if err := writeEvent(wire.EventMovement, movement.Next, movement); err != nil {
				return err
			}
		}
		if cursor = progress.Next; progress.HasMore {
			// A short page has waited for the archive, and the next one may too.
			if len(movements) < historyPageLength {
				if err := errors.Join(output.Flush(), c.runBlocking(c.flush)); err != nil {
					return err
				}
			}
			continue
		}
		if err := errors.Join(writeEvent(wire.EventCheckpoint, cursor, progress), output.Flush(), c.runBlocking(c.flush)); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(c.request.Context(), progressInterval)
		err = s.waitForNextBlock(ctx, c, progress.Height)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}
