package connector

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/delivery"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
)

func (c *Connector) parseStatementQuery(call *call) (query client.StatementQuery, _ error) {
	call.parseText("account", &query.Account)
	call.parseText("from_time", &query.FromTime)
	call.parseText("to_time", &query.ToTime)
	if call.query.Has("date") {
		day, err := time.Parse(time.DateOnly, call.query.Get("date"))
		if err != nil || call.query.Has("from_time") || call.query.Has("to_time") {
			call.failParameter("date is %.40q, expected a form such as 2027-01-31, and neither from_time nor to_time", call.query.Get("date"))
		}
		query.FromTime, query.ToTime = day, day.AddDate(0, 0, 1)
	}
	if !call.query.Has("account") || query.Account.Firm() != c.firm {
		call.failParameter("account is %.40q, expected an account of firm %d", call.query.Get("account"), c.firm)
	}
	if problem := call.token.CheckAccount(query.Account); problem != nil && call.parameterErr == nil {
		return query, problem
	}
	return query, call.parameterErr
}

func (c *Connector) getStatement(call *call) error {
	query, err := c.parseStatementQuery(call)
	if err != nil {
		return err
	}
	return c.writeStatement(call, query, false)
}

// getIntradayReport reports up to the latest block, by default from the start of that block's UTC day.
func (c *Connector) getIntradayReport(call *call) error {
	query, err := c.parseStatementQuery(call)
	if err != nil {
		return err
	}
	if !call.query.Has("from_time") {
		ctx, cancel := call.newContext(lookup.ReadTimeout)
		defer cancel()
		status, err := c.ledger.GetStatus(ctx)
		if err != nil {
			return problems.ConvertLedgerError(err)
		}
		query.FromTime = time.UnixMilli(int64(status.LedgerTime)).UTC().Truncate(24 * time.Hour)
	}
	return c.writeStatement(call, query, true)
}

// writeStatement converts the validator's statement as it arrives, so its length is not limited by memory.
func (c *Connector) writeStatement(call *call, query client.StatementQuery, isIntraday bool) error {
	call.usePool(c.pools.pages)
	ctx, cancel := context.WithCancel(call.request.Context())
	defer cancel()
	startTimer := time.AfterFunc(lookup.ReadTimeout, cancel)
	source, sink := io.Pipe()
	defer source.Close()
	go func() { sink.CloseWithError(c.ledger.WriteStatement(ctx, query, client.MediaTypeJSON, sink)) }()
	decoder := json.NewDecoder(source)
	summary, err := decodeStatementSummary(decoder)
	if err != nil {
		return problems.ConvertLedgerError(err)
	}
	statement, err := c.describeStatement(ctx, &query, summary)
	if startTimer.Stop(); err != nil {
		return problems.ConvertLedgerError(err)
	}
	if err := call.confirmToken(); err != nil {
		return err
	}
	call.startResponse(http.StatusOK, mediaTypeXML)
	subject := "statement"
	if isIntraday {
		subject, statement.IsIntraday = "report", true
	}
	header := c.ids.DeriveHeader(c.firm, statement.ToTime, subject, summary.Account, summary.FromHeight, summary.ToHeight, query.FromTime.UnixNano(), query.ToTime.UnixNano())
	if err := c.writeEntries(ctx, decoder, iso20022.NewStatementWriter(authorizedWriter{call}, header, statement)); err != nil {
		c.logger.Warn("statement is incomplete", "account", query.Account, "error", err)
		panic(http.ErrAbortHandler) // A broken connection tells the caller, which has had status 200.
	}
	return nil
}

// decodeStatementSummary reads the fields before the entries, and the start of their array.
func decodeStatementSummary(decoder *json.Decoder) (*client.StatementSummary, error) {
	if _, err := decoder.Token(); err != nil {
		return nil, err
	}
	fields := make(map[string]json.RawMessage)
	for {
		token, err := decoder.Token()
		if err != nil {
			return nil, err
		}
		name, isName := token.(string)
		if !isName {
			return nil, errors.New("the statement has no entries field")
		}
		if name == "entries" {
			break
		}
		var value json.RawMessage
		if err := decoder.Decode(&value); err != nil {
			return nil, err
		}
		fields[name] = value
	}
	summary := new(client.StatementSummary)
	encoded, encodeErr := json.Marshal(fields)
	_, tokenErr := decoder.Token()
	return summary, cmp.Or(encodeErr, tokenErr, json.Unmarshal(encoded, summary))
}

func (c *Connector) describeStatement(ctx context.Context, query *client.StatementQuery, summary *client.StatementSummary) (_ *iso20022.Statement, err error) {
	statement := &iso20022.Statement{Account: summary.Account.String(), FromTime: query.FromTime, ToTime: query.ToTime}
	statement.OpeningBalance, _ = amounts.FormatForMessage(summary.OpeningBalance, summary.Currency)
	statement.ClosingBalance, statement.Currency = amounts.FormatForMessage(summary.ClosingBalance, summary.Currency)
	for _, balance := range []string{statement.OpeningBalance, statement.ClosingBalance} {
		if !iso20022.FitsAmount(balance) {
			return nil, problems.New(client.CodeInvalidRequest, "the balance %s has more than the 18 digits of an ISO 20022 amount; read this period with 'dovetail account statement'", balance)
		}
	}
	if statement.FromTime.IsZero() {
		if statement.FromTime, err = c.readBlockTime(ctx, 1); err != nil {
			return nil, err
		}
	}
	if statement.ToTime.IsZero() {
		// The end is excluded, and a block's timestamp exceeds its parent's.
		statement.ToTime, err = c.readBlockTime(ctx, summary.ToHeight)
		statement.ToTime = statement.ToTime.Add(time.Millisecond)
	}
	return statement, err
}

func (c *Connector) readBlockTime(ctx context.Context, height uint64) (time.Time, error) {
	block, err := c.ledger.GetBlock(ctx, height)
	if err != nil {
		return time.Time{}, err
	}
	return time.UnixMilli(int64(block.Header.Timestamp)), nil
}

func (c *Connector) writeEntries(ctx context.Context, decoder *json.Decoder, writer *iso20022.StatementWriter) error {
	var counter entryCounter
	for decoder.More() {
		var sources []*client.Movement
		for len(sources) < lookup.ParseBatchLength && decoder.More() {
			source := new(client.Movement)
			if err := decoder.Decode(source); err != nil {
				return err
			}
			sources = append(sources, source)
		}
		if err := c.writeEntryBatch(ctx, sources, &counter, writer); err != nil {
			return err
		}
	}
	// More is also false after a failure, which reading the end of the array reports.
	if _, err := decoder.Token(); err != nil {
		return err
	}
	return writer.Close()
}

// writeEntryBatch encodes concurrently. An entry can be far longer than its reference, so the workers stop at maxBatchBytes.
func (c *Connector) writeEntryBatch(ctx context.Context, sources []*client.Movement, counter *entryCounter, writer *iso20022.StatementWriter) error {
	const maxBatchBytes = 1 << 20
	encoded, earlierCounts := make([][]byte, len(sources)), make([]int, len(sources))
	for index, source := range sources {
		earlierCounts[index] = counter.addMovement(source)
	}
	var byteCount atomic.Int64
	var outage delivery.LookupOutage
	encodeEntry := func(index int) error {
		read, err := c.delivery.ReadMovement(ctx, sources[index], &outage)
		if err != nil {
			return err
		}
		entry, err := c.delivery.ReadEntry(ctx, read)
		if err == nil {
			entry.EarlierCount = earlierCounts[index]
			encoded[index] = entry.Encode()
			byteCount.Add(int64(len(encoded[index])))
		}
		return err
	}
	err := lookup.ForEachIndex(len(sources), func(index int) error {
		if byteCount.Load() > maxBatchBytes {
			return nil
		}
		return encodeEntry(index)
	})
	for index := 0; index < len(sources) && err == nil; index++ {
		if encoded[index] == nil {
			err = encodeEntry(index)
		}
		if err == nil {
			err, encoded[index] = writer.WriteEntry(encoded[index]), nil
		}
	}
	return err
}
