package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/timeline"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// firmTraceRate bounds a firm's searches of the timeline in a second. Each takes up to 18 ms.
const firmTraceRate = 10

// TraceSource has the records behind a transfer's trace. The server adds its acceptances and answers to Log.
type TraceSource struct {
	Log *timeline.Log
	// GetTime returns the time on which validators agree.
	GetTime    func() time.Time
	IsObserver bool
}

// getTrace answers only the payer's firm: the payee would learn which validators it uses, and when.
func (s *Server) getTrace(c *call) error {
	key := c.getTransferKey()
	if err := c.checkParameters(key.Firm); err != nil {
		return err
	}
	// The wait holds no stream and has its own rate, so it delays no other read.
	ctx, cancel := context.WithTimeout(c.request.Context(), maxWait)
	defer cancel()
	if c.limits.traces.Wait(ctx) != nil {
		return newProblem(wire.CodeRateLimited, "the caller exceeds %d traces per second", firmTraceRate)
	}
	if err := s.acquireStreamOfClass(c, streamEntries); err != nil {
		return err
	}
	// In the other order, a commit between the two reads would turn a settled transfer into an unknown one.
	isQueued := s.backend.FindPending(key)[0]
	entry, head, err := s.readEntry(c, key)
	trace := wire.Trace{Firm: key.Firm, ID: key.ID, Status: wire.StatusUnknown}
	switch {
	case err != nil && !errors.Is(err, blocklog.ErrNotFound):
		return err
	case err == nil:
		trace.Status, trace.Position, trace.Proposed = wire.GetResultStatus(entry.Result), entry.Position, entry.Timestamp
	case isQueued:
		trace.Status = wire.StatusPending
	}
	trace.Height = head.Header.Height
	// A commit shows its block before it returns and is recorded.
	if headTime := s.ledger.GetHeadTime(); s.ledger.Head().Hash == head.Hash {
		s.traces.Log.RecordBlock(trace.Height, headTime)
	}
	s.traces.Log.CompleteTrace(&trace, timeline.Context{Now: s.traces.GetTime(), RoundInterval: s.genesis.Parameters.GetRoundInterval(&head.Header), IsObserver: s.traces.IsObserver})
	return c.writeJSON(http.StatusOK, trace)
}

// recordAcceptances takes the backend's result for each of transactions.
func (s *Server) recordAcceptances(acceptTime time.Time, transactions []*protocol.Transaction, errs []error) {
	for index, transaction := range transactions {
		if errs[index] == nil {
			s.traces.Log.RecordTransaction(timeline.Accepted, acceptTime, transaction)
		}
	}
}

// recordAnswers precedes the write of the outcomes at indexes, so that their reader finds the record.
func (s *submission) recordAnswers(indexes []int) {
	if len(indexes) == 0 {
		return
	}
	now := time.Now()
	for _, index := range indexes {
		if outcome := &s.outcomes[index]; outcome.HasPosition() {
			s.server.traces.Log.RecordTransfer(timeline.Answered, now, outcome.Key())
		}
	}
}
