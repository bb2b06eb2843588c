package api

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// commitPayments commits a block of transfers with the amounts from first to last.
func (f *fixture) commitPayments(first, last protocol.Amount, reference []byte) {
	var transactions []*protocol.Transaction
	for amount := first; amount <= last; amount++ {
		transfer := f.newTransfer(amount)
		transfer.Reference = reference
		transactions = append(transactions, f.sign(farExpiry, transfer))
	}
	f.commitBlock(transactions...)
}

type eventReader struct {
	io.Closer
	scanner *bufio.Scanner
	lastID  string
}

func (f *fixture) openEvents(endpoint *client.Endpoint, path, lastEventID string) *eventReader {
	request := require.Value(http.NewRequestWithContext(f.t.Context(), http.MethodGet, endpoint.URL+path, nil))
	request.Header.Set("Accept", client.MediaTypeEvents)
	request.Header.Set("Last-Event-ID", lastEventID)
	response, err := endpoint.HTTPClient.Do(request) //nolint:bodyclose // the test's context ends it
	f.check(err)
	return &eventReader{Closer: response.Body, scanner: bufio.NewScanner(response.Body)}
}

// readMovement returns the next movement, or nil at the end of the stream.
func (r *eventReader) readMovement() *client.Movement {
	for event := ""; r.scanner.Scan(); {
		switch field, value, _ := strings.Cut(r.scanner.Text(), ": "); {
		case field == "id":
			r.lastID = value
		case field == "event":
			event = value
		case field == "data" && event == client.EventMovement:
			movement := new(client.Movement)
			return require.Value(movement, json.Unmarshal([]byte(value), movement))
		}
	}
	return nil
}

func TestFeedPagesHaveNoGapOrRepetition(t *testing.T) {
	f := newFixture(t)
	f.commitPayments(1, 10, nil)
	f.commitBlock(f.sign(farExpiry, f.newTransfer(2*devnet.InitialBalance)))
	f.commitPayments(11, 20, nil)
	var lastAmount protocol.Amount
	errStop := errors.New("stop")
	err := f.newClient().FollowFeed(t.Context(), client.FeedQuery{Firm: 1, Limit: 3}, func(page *client.FeedPage) error {
		for _, movement := range page.Movements {
			lastAmount++
			expectEqual(t, "amount", movement.Amount, lastAmount)
		}
		switch lastAmount {
		case 20:
			f.commitPayments(21, 21, nil)
		case 21:
			return errStop
		}
		return nil
	})
	expectEqual(t, "error", err, errStop)
	expectEqual(t, "payer's first amount", decodeReply[client.FeedPage](f, f.get("/v1/firms/0/feed?from_height=2")).Movements[0].Amount, -11)
	expectEqual(t, "other firm's movements", len(decodeReply[client.FeedPage](f, f.get("/v1/firms/2/feed?wait_ms=1")).Movements), 0)
}

func TestEventStreamResumesAndFollows(t *testing.T) {
	f := newFixture(t)
	f.commitPayments(1, 300, nil)
	events := f.openEvents(&f.operator, "/v1/firms/1/feed?from_height=1", "")
	for amount := protocol.Amount(1); amount <= 305; amount++ {
		if amount == 5 {
			f.check(events.Close())
			events = f.openEvents(&f.operator, "/v1/firms/1/feed?from_height=1", events.lastID)
		} else if amount > 300 {
			f.commitPayments(amount, amount, nil)
		}
		expectEqual(t, "amount", events.readMovement().Amount, amount)
	}
}

func TestStalledFeedReaderBlocksNeitherCommitsNorOtherRequests(t *testing.T) {
	f := newFixture(t)
	events := f.openEvents(&f.operator, "/v1/firms/1/feed", "")
	const blockCount, blockLength = 10, 200 // 11 MB of events, above the flow control window
	for block := range protocol.Amount(blockCount) {
		f.commitPayments(block*blockLength+1, (block+1)*blockLength, make([]byte, protocol.MaxReferenceBytes))
	}
	outcomes := f.startSubmit(f.sign(farExpiry, f.newTransfer(blockCount*blockLength+1)))
	f.commitBlock(f.takeQueue(1)...)
	expectEqual(t, "status", (<-outcomes).Status, client.StatusSettled)
	for amount := protocol.Amount(1); amount <= blockCount*blockLength+1; amount++ {
		expectEqual(t, "amount", events.readMovement().Amount, amount)
	}
}

func TestStatementRanges(t *testing.T) {
	f := newFixture(t)
	f.commitPayments(1, 1, nil)
	f.commitPayments(2, 600, nil)
	f.commitPayments(601, 601, nil)
	formatBlockTime := func(height protocol.Time, offset time.Duration) string {
		return time.UnixMilli(int64(startTime + height*blockInterval)).Add(offset).UTC().Format(time.RFC3339Nano)
	}
	for query, expected := range map[string]string{
		"":                          "1..3: 0 + 601 entries = 180901",
		"from_height=2&to_height=2": "2..2: 1 + 599 entries = 180300",
		"from_height=4":             "4..3: 180901 + 0 entries = 180901",
		"from_time=" + formatBlockTime(2, 0) + "&to_time=" + formatBlockTime(3, 0):                               "2..2: 1 + 599 entries = 180300",
		"from_time=" + formatBlockTime(2, time.Microsecond) + "&to_time=" + formatBlockTime(3, time.Millisecond): "3..3: 180300 + 1 entries = 180901",
	} {
		statement := decodeReply[client.Statement](f, f.get("/v1/accounts/F1-1/statement?"+query))
		expectEqual(t, "statement "+query, fmt.Sprintf("%d..%d: %d + %d entries = %d", statement.FromHeight, statement.ToHeight,
			statement.OpeningBalance-devnet.InitialBalance, len(statement.Entries), statement.ClosingBalance-devnet.InitialBalance), expected)
		balance := statement.OpeningBalance
		for _, entry := range statement.Entries {
			balance += entry.Amount
			expectEqual(t, "running balance", entry.Balance, balance)
		}
	}
	f.expectProblem(f.get("/v1/accounts/F1-1/statement?to_time="+formatBlockTime(3, 2*time.Millisecond)), client.CodeCutoffNotReached)
	f.expectProblem(f.get("/v1/accounts/F1-1/statement?to_height=4"), client.CodeCutoffNotReached)
	f.expectProblem(f.get("/v1/accounts/F1-1/statement?from_height=3&to_height=1"), client.CodeInvalidRequest)
}

func TestStatementAsCSV(t *testing.T) {
	f := newFixture(t)
	f.commitPayments(1250, 1250, []byte("=1+1"))
	var output strings.Builder
	f.check(f.newClient().WriteStatement(t.Context(), client.StatementQuery{Account: protocol.NewAccountID(0, 1)}, client.MediaTypeCSV, &output))
	expectEqual(t, "statement", output.String(), `type,account,currency,height,index,time,amount,balance,amount_major,balance_major,counterparty,id,reference,reference_base64
opening_balance,F0-1,USD,0,,,,100000000,,1000000.00,,,,
debit,F0-1,USD,1,0,2027-01-15T08:00:01.000Z,-1250,99998750,-12.50,999987.50,F1-1,00000000-0000-0000-0000-000000000001,'=1+1,base64:PTErMQ==
closing_balance,F0-1,USD,1,,,,99998750,,999987.50,,,,
`)
	expectEqual(t, "format parameter", f.get("/v1/accounts/F0-1/statement?format=csv").body, output.String())
}
