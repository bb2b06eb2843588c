package api

import (
	"cmp"
	"errors"
	"strconv"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (s *Server) getStatement(c *call) error {
	query := query.StatementQuery{Account: c.getAccountID(), Limit: historyPageLength}
	format := c.query.Get("format")
	if format != "" && format != "json" && format != "csv" {
		c.failParameter("format is %.16q, expected json or csv", format)
	}
	c.rejectBoth("from_height", "from_time")
	c.rejectBoth("to_height", "to_time")
	if err := c.checkParameters(query.Account.Firm()); err != nil {
		return err
	}
	if err := s.resolveRange(c, &query); err != nil {
		return err
	}
	if err := s.acquireStreamOfClass(c, streamHistory); err != nil {
		return err
	}
	head := s.ledger.Head()
	page, err := s.getReader(c).ReadStatement(query)
	if errors.Is(err, blocklog.ErrNotFound) {
		return c.reportUnknownAccount(head, query.Account)
	} else if err != nil {
		return err
	}
	summary := wire.StatementSummary{
		Account: query.Account, Currency: page.Currency, FromHeight: query.FromHeight, ToHeight: query.ToHeight,
		OpeningBalance: page.OpeningBalance, ClosingBalance: page.ClosingBalance,
	}
	c.writer.Header().Set(wire.HeaderToHeight, strconv.FormatUint(query.ToHeight, 10))
	if format == "csv" || (format == "" && c.prefersMediaType(wire.MediaTypeCSV)) {
		return c.writeStream(wire.MediaTypeCSV+"; charset=utf-8", func(output *stream) error {
			writer := paymentcsv.NewStatementWriter(output, summary)
			if err := s.visitMovements(c, query, page, func(movement *wire.Movement) error {
				if err := writer.WriteMovement(movement); err != nil || !output.isFlushDue() {
					return err
				}
				return cmp.Or(writer.Flush(), output.flushIfDue())
			}); err != nil {
				return err
			}
			return writer.Close()
		})
	}
	return c.writeJSONList(summary, "entries", func(emit func(any) error) error {
		return s.visitMovements(c, query, page, func(movement *wire.Movement) error { return emit(movement) })
	})
}

// visitMovements visits the movements of page and of every later page of the statement.
func (s *Server) visitMovements(c *call, query query.StatementQuery, page *query.Statement, visit func(*wire.Movement) error) (err error) {
	// The caller keeps the first page.
	c.holdMemory(measureMovements(page.Movements))
	for {
		for index := range page.Movements {
			if err := visit(convertMovement(&page.Movements[index])); err != nil {
				return err
			}
		}
		if err := c.chargeReads(len(page.Movements) / movementsPerRead); err != nil || !page.HasMore {
			return err
		}
		query.Start = page.Next
		if page, err = s.getReader(c).ReadStatement(query); err != nil {
			return err
		}
		c.holdPage(measureMovements(page.Movements))
	}
}

// resolveRange sets the query's heights. It accepts only a cut-off that no later block can move, so
// every validator gives the same statement.
func (s *Server) resolveRange(c *call, query *query.StatementQuery) error {
	heightBefore := max(c.getQueryUint("from_height", 1, 0, maxHeight), 1) - 1
	toHeight := c.getQueryUint("to_height", 0, 0, maxHeight)
	if c.parameterErr != nil {
		return c.parameterErr
	}
	err := s.waitForHeight(c, max(heightBefore, toHeight))
	if err != nil {
		return newProblem(wire.CodeCutoffNotReached, "this validator has not applied block %d yet", max(heightBefore, toHeight))
	}
	if c.query.Has("from_time") {
		if heightBefore, err = s.findHeightBefore(c, "from_time"); err != nil {
			return err
		}
	}
	if c.query.Has("to_time") {
		if toHeight, err = s.findHeightBefore(c, "to_time"); err != nil {
			return err
		}
	} else if !c.query.Has("to_height") {
		toHeight = s.ledger.Head().Header.Height
	}
	c.showsHead = !c.query.Has("to_time") && !c.query.Has("to_height")
	if toHeight < heightBefore {
		return newProblem(wire.CodeInvalidRequest, "the range starts at height %d, after its end at height %d", heightBefore+1, toHeight)
	}
	query.FromHeight, query.ToHeight = heightBefore+1, toHeight
	return nil
}

// findHeightBefore returns the last height whose timestamp is before the time in the named parameter.
func (s *Server) findHeightBefore(c *call, name string) (uint64, error) {
	cutoff, err := time.Parse(time.RFC3339, c.query.Get(name))
	if err != nil {
		return 0, newProblem(wire.CodeInvalidRequest, "%s is %.48q, expected an RFC 3339 time such as 2027-01-31T17:00:00Z (write + as %%2B)", name, c.query.Get(name))
	}
	last := protocol.Time(cutoff.Add(-time.Nanosecond).UnixMilli())
	height, head, err := s.ledger.FindHeight(last)
	if err == nil && head.Header.Timestamp < last {
		return 0, newProblem(wire.CodeCutoffNotReached, "%s is %s, but this validator's ledger time is only %s",
			name, c.query.Get(name), wire.FormatTime(head.Header.Timestamp))
	}
	return height, err
}
