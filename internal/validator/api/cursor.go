package api

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// cursorTimeout covers the next two blocks at the default round interval. With longer rounds, a retry gets the final answer.
	cursorTimeout = 5 * time.Second
	// cursorLeadTime is the lead of another validator that short rounds must not turn into a refusal of its cursor.
	cursorLeadTime = 2 * time.Second
	// A caller's retries count from its first request with a cursor for cursorMemoryBlocks, and for up to maxRememberedCursors cursors.
	cursorMemoryBlocks   = 4096
	maxRememberedCursors = 256
)

// cursorArrival is the validator's height and clock when it got a cursor.
type cursorArrival struct {
	height uint64
	time   protocol.Time
	// isRefused means that a later block has proved the cursor unknown.
	isRefused bool
}

// cursorArrivals has the first arrival of each of a caller's cursors for which a wait has timed out or ended in a refusal.
type cursorArrivals struct {
	mutex    sync.Mutex
	arrivals map[wire.Cursor]cursorArrival
}

// recordArrival returns the first arrival of cursor, which may be latest. A refusal replaces it.
func (a *cursorArrivals) recordArrival(cursor wire.Cursor, latest cursorArrival) cursorArrival {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	maps.DeleteFunc(a.arrivals, func(_ wire.Cursor, first cursorArrival) bool { return first.height+cursorMemoryBlocks < latest.height })
	first, isKnown := a.arrivals[cursor]
	if isKnown && !latest.isRefused {
		return first
	}
	if a.arrivals == nil {
		a.arrivals = make(map[wire.Cursor]cursorArrival)
	}
	if !isKnown && len(a.arrivals) == maxRememberedCursors {
		clear(a.arrivals)
	}
	a.arrivals[cursor] = latest
	return latest
}

// waitForCursor refuses a cursor beyond the end of the ledger, from which the feed would skip movements.
func (s *Server) waitForCursor(c *call, cursor wire.Cursor) error {
	head := s.ledger.Head()
	arrival := cursorArrival{height: head.Header.Height, time: protocol.Time(s.wallClock().UnixMilli())}
	ctx, cancel := context.WithTimeout(c.request.Context(), cursorTimeout)
	defer cancel()
	for hasTimedOut := false; ; {
		end, err := s.ledger.GetCursor(head.Header.Height + 1)
		switch {
		case err != nil || cursor <= wire.Cursor(end):
			return err
		case s.isProposedAfter(head, arrival):
			arrival.isRefused = true
			c.limits.cursors.recordArrival(cursor, arrival)
			return newProblem(wire.CodeUnknownCursor, "cursor %s is beyond the end of this ledger's feed at cursor %d; it may be from another network", cursor, end)
		case hasTimedOut:
			return newProblem(wire.CodeBehindMinHeight, "cursor %s is beyond the end of this validator's feed at cursor %d", cursor, end)
		}
		if next, err := s.ledger.WaitForHeight(ctx, head.Header.Height+1); err == nil {
			head = next
		} else {
			hasTimedOut, arrival = true, c.limits.cursors.recordArrival(cursor, arrival)
		}
	}
}

// isProposedAfter reports whether head cannot be the origin of a cursor, which may be from a validator that is ahead. A clock cannot
// show that alone. The block must also be at least the second after the arrival, with this validator's vote, which a delayed one casts
// too late. One such block is enough for all retries.
func (s *Server) isProposedAfter(head *execution.Head, arrival cursorArrival) bool {
	minBlockCount := max(2, s.genesis.Parameters.CountRounds(&head.Header, cursorLeadTime))
	isLater := head.Header.Height >= arrival.height+minBlockCount && head.Header.Timestamp > arrival.time
	return isLater && !s.backend.GetFreshness().IsBehind && (arrival.isRefused || s.hasOwnVote(head.Header.Height))
}

// hasOwnVote reports whether this validator is a signer of the certificate at height.
func (s *Server) hasOwnVote(height uint64) bool {
	block, err := s.ledger.GetBlock(height)
	self := s.readDiagnosis().Validator
	return err == nil && self != nil && block.Certificate.Commit.Signers.Contains(*self)
}
