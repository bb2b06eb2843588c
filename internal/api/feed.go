package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/ledger"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// historyPageLength bounds the movements that a stream holds while its reader is slow.
	historyPageLength = 256
	// checkpointInterval keeps an event stream alive while no block is certified.
	checkpointInterval = 10 * time.Second
	movementsPerRead   = 10
)

func convertMovement(movement *ledger.Movement) *client.Movement {
	return &client.Movement{
		Next: client.Cursor(movement.Cursor + 1), Position: movement.Position, Timestamp: movement.Timestamp,
		Account: movement.Account, Currency: movement.Currency, Amount: movement.Amount, Balance: movement.Balance,
		Transfer: movement.Transfer,
	}
}

// getFeed reads the feed from the ledger, never from a queue. So it has no gap, resumes at any validator,
// and costs the ledger nothing while its reader stalls.
func (s *Server) getFeed(c *call) error {
	firm, limit, wait := c.getFirm(), int(c.getLimit(client.MaxPageLength)), c.getWait()
	fromHeight := c.getQueryUint("from_height", 0, 1, maxHeight)
	c.rejectBoth("cursor", "from_height")
	var cursor client.Cursor
	if lastEventID := c.request.Header.Get("Last-Event-ID"); lastEventID != "" {
		c.parseText(lastEventID, &cursor)
		fromHeight = 0
	} else if c.query.Has("cursor") {
		c.parseText(c.query.Get("cursor"), &cursor)
	}
	if err := c.checkParameters(firm); err != nil {
		return err
	}
	if head := s.ledger.Head(); head.Registry.GetFirm(firm) == nil {
		return c.reportAbsence(head, "firm %d does not exist at height %d", firm, head.Header.Height)
	}
	if err := c.acquireStream(); err != nil {
		return err
	}
	if fromHeight > 0 {
		if err := s.waitForHeight(c, fromHeight-1); err != nil {
			return err
		}
		start, err := s.ledger.GetCursor(fromHeight)
		if err != nil {
			return err
		}
		cursor = client.Cursor(start)
	}
	if c.acceptsMediaType(client.MediaTypeEvents) {
		return c.writeStream(client.MediaTypeEvents, func(output *stream) error { return s.writeFeedEvents(c, output, firm, cursor) })
	}
	ctx, cancel := context.WithTimeout(c.request.Context(), wait)
	defer cancel()
	for {
		movements, checkpoint, err := s.readFeed(c, firm, cursor, limit)
		if err != nil {
			return err
		}
		if len(movements) == 0 && !checkpoint.HasMore && ctx.Err() == nil {
			if _, err := s.ledger.WaitForHeight(ctx, checkpoint.Height+1); err == nil {
				cursor = checkpoint.Next
				continue
			}
		}
		return c.writeJSONList(checkpoint, "movements", func(emit func(any) error) error {
			for index := range movements {
				if err := emit(convertMovement(&movements[index])); err != nil {
					return err
				}
			}
			return nil
		})
	}
}

func (s *Server) readFeed(c *call, firm protocol.FirmID, cursor client.Cursor, limit int) ([]ledger.Movement, client.Checkpoint, error) {
	page, err := s.ledger.ReadFeed(firm, ledger.Cursor(cursor), limit)
	if err != nil {
		return nil, client.Checkpoint{}, err
	}
	// The reader's cursor may come from a validator that is ahead of this one, and must not move back.
	checkpoint := client.Checkpoint{Next: max(cursor, client.Cursor(page.Next)), Height: page.Head.Header.Height, HasMore: page.HasMore}
	if err := s.recheckAccess(c, firm); err != nil {
		return nil, checkpoint, err
	}
	return page.Movements, checkpoint, c.chargeReads(len(page.Movements) / movementsPerRead)
}

func (s *Server) writeFeedEvents(c *call, output *stream, firm protocol.FirmID, cursor client.Cursor) error {
	encoder := json.NewEncoder(output)
	writeEvent := func(name string, id client.Cursor, data any) error {
		fmt.Fprintf(output, "id: %d\nevent: %s\ndata: ", uint64(id), name)
		return errors.Join(encoder.Encode(data), output.WriteByte('\n'))
	}
	for c.request.Context().Err() == nil {
		movements, checkpoint, err := s.readFeed(c, firm, cursor, historyPageLength)
		if err != nil {
			return err
		}
		for index := range movements {
			movement := convertMovement(&movements[index])
			if err := writeEvent(client.EventMovement, movement.Next, movement); err != nil {
				return err
			}
		}
		if cursor = checkpoint.Next; checkpoint.HasMore {
			continue
		}
		if err := errors.Join(writeEvent(client.EventCheckpoint, cursor, checkpoint), output.Flush(), c.flush()); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(c.request.Context(), checkpointInterval)
		_, err = s.ledger.WaitForHeight(ctx, checkpoint.Height+1)
		cancel()
		if errors.Is(err, ledger.ErrClosed) {
			return err
		}
	}
	return nil
}
