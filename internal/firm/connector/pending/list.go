package pending

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/permits"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Cursor resumes a list of open transfers at any connector of the firm. The zero value is the list's start.
//
// A reader gets the transfers from position from on. While the window lacks that position, it gets those that the validator's
// state lists as open up to one height, so the cost does not depend on the transfers that have ended.
type Cursor struct {
	from protocol.Position
	// scanHeight, unless 0, is that height, and scanCursor the validator's cursor of the scan's next page.
	scanHeight uint64
	scanCursor string
}

var cursorPattern = regexp.MustCompile(`^(?:0|([0-9]{1,18})-([0-9]{1,9})(?:-([1-9][0-9]{0,17})-([0-9a-f]{1,256}))?)$`)

func (c Cursor) String() string {
	if c.scanHeight == 0 {
		return fmt.Sprintf("%d-%d", c.from.Height, c.from.Index)
	}
	return fmt.Sprintf("%d-%d-%d-%s", c.from.Height, c.from.Index, c.scanHeight, c.scanCursor)
}

// MarshalText implements encoding.TextMarshaler.
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Cursor) UnmarshalText(text []byte) error {
	parts := cursorPattern.FindStringSubmatch(string(text))
	if parts == nil {
		return fmt.Errorf("%.40q is neither 0 nor the next of a page of this route", text)
	}
	parseNumber := func(digits string) uint64 {
		number, _ := strconv.ParseUint(digits, 10, 64) // An absent part is 0.
		return number
	}
	*c = Cursor{from: protocol.Position{Height: parseNumber(parts[1]), Index: uint32(parseNumber(parts[2]))}, scanHeight: parseNumber(parts[3]), scanCursor: parts[4]}
	return nil
}

// List selects one of a firm's sets of open transfers.
type List uint8

// Lists.
const (
	ListIncomingReservations List = iota
	ListOutgoingReservations
	ListQueue
)

func (l List) contains(transfer *protocol.Transfer, firm protocol.FirmID) bool {
	account := transfer.Debit
	if l == ListIncomingReservations {
		account = transfer.Credit
	}
	return account.Firm() == firm && transfer.Kind.ConcernsQueue() == (l == ListQueue)
}

func (t *Tracker) readStatePage(ctx context.Context, list List, cursor string, limit int) (*client.ReservationPage, error) {
	query := client.ReservationQuery{Firm: t.firm, Direction: client.DirectionIncoming, Cursor: cursor, Limit: limit}
	switch list {
	case ListQueue:
		page, err := t.ledger.ListQueue(ctx, client.QueueQuery{Firm: t.firm, Cursor: cursor, Limit: limit})
		if err != nil {
			return nil, err
		}
		return &client.ReservationPage{ReservationHead: page.ReservationHead, Reservations: page.Payments}, nil
	case ListOutgoingReservations:
		query.Direction = client.DirectionOutgoing
	}
	return t.ledger.ListReservations(ctx, query)
}

// Query selects a page of open transfers.
type Query struct {
	List   List
	Cursor Cursor
	Limit  int
	// WaitEnd is the time until which an empty page waits for a new transfer.
	WaitEnd time.Time
	// IsSelected gets a transfer that may lack its reference. It must not block.
	IsSelected func(*protocol.Transfer) bool
}

// Page has the records that started the transfers.
type Page struct {
	Records []*client.TransferRecord
	// IsUnread has the records that lack their reference and timestamp, because of permits.ErrArchiveOutage.
	IsUnread map[*client.TransferRecord]bool
	Next     Cursor
	// HasMore may hold for an empty page.
	HasMore bool
}

// ListOpen returns the next transfers that are open. Consecutive pages have each one once, unless it ends first.
func (t *Tracker) ListOpen(ctx context.Context, query Query) (*Page, error) {
	if err := t.waitUntilOpen(ctx); err != nil {
		return nil, err
	}
	isSelected := func(transfer *protocol.Transfer) bool {
		return query.List.contains(transfer, t.firm) && query.IsSelected(transfer)
	}
	for {
		page := new(Page)
		t.mutex.Lock()
		isCovered, changed, feedErr := query.Cursor.scanHeight == 0 && t.window.covers(query.Cursor.from), t.changed, t.feedErr
		if isCovered {
			page.Records, page.Next.from, page.HasMore = t.window.listOpen(query.Cursor.from, query.Limit, isSelected)
		}
		t.mutex.Unlock()
		switch {
		case !isCovered:
			return t.scanState(ctx, query)
		case len(page.Records) > 0:
			return page, nil
		case !time.Now().Before(query.WaitEnd) && feedErr != nil:
			return nil, feedErr
		case !time.Now().Before(query.WaitEnd):
			return page, t.checkCursor(ctx, page.Next)
		}
		query.Cursor = page.Next
		select {
		case <-changed:
		case <-time.After(time.Until(query.WaitEnd)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// checkCursor refuses a cursor beyond the end of the ledger, from which the list would skip transfers.
func (t *Tracker) checkCursor(ctx context.Context, cursor Cursor) error {
	if cursor.from.Height <= t.ledger.MinHeight()+1 {
		return nil
	}
	// The validator waits briefly for the preceding block, which another connector's validator may have first.
	_, err := t.ledger.GetPendingFeed(ctx, client.FeedQuery{Firm: t.firm, FromHeight: cursor.from.Height, Limit: 1})
	return err
}

// maxScanReads bounds the reads of one page. The last ones are of client.MaxPageLength transfers.
const maxScanReads = 32

// scanState returns the next page of the validator's list of open transfers.
func (t *Tracker) scanState(ctx context.Context, query Query) (*Page, error) {
	page, err := t.scanRows(ctx, query)
	if err != nil {
		return nil, err
	}
	keys := make([]protocol.TransferKey, len(page.Records))
	for index, record := range page.Records {
		keys[index] = record.Transfer.GetPaymentKey()
	}
	starts, err := t.ReadStarts(permits.WithOutageDetection(ctx), keys)
	if err != nil {
		return nil, err
	}
	page.IsUnread = make(map[*client.TransferRecord]bool)
	for index, start := range starts {
		if start != nil {
			page.Records[index] = start
		} else {
			page.IsUnread[page.Records[index]] = true
		}
	}
	return page, nil
}

// scanRows is scanState with records that have only their position, and their transfer without its reference.
func (t *Tracker) scanRows(ctx context.Context, query Query) (*Page, error) {
	if err := t.scans.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.scans.Release(1)
	cursor, limit := query.Cursor, query.Limit
	for range maxScanReads {
		source, err := t.readStatePage(ctx, query.List, cursor.scanCursor, limit)
		if err != nil {
			return nil, err
		}
		if source.Height < cursor.scanHeight {
			return nil, fmt.Errorf("the cursor is of height %d, but the validator is at height %d", cursor.scanHeight, source.Height)
		}
		scanHeight := cursor.scanHeight
		if scanHeight == 0 {
			scanHeight = source.Height
		}
		var records []*client.TransferRecord
		rowCount := 0
		for _, row := range source.Reservations {
			if ComparePositions(row.Position, cursor.from) >= 0 && row.Position.Height <= scanHeight && query.IsSelected(&row.Transfer) {
				if records = append(records, &client.TransferRecord{Position: row.Position, Transfer: &row.Transfer}); len(records) > query.Limit {
					break
				}
			}
			rowCount++
		}
		if len(records) > query.Limit {
			limit = rowCount // Only a whole page has a cursor.
			continue
		}
		if cursor.scanHeight, cursor.scanCursor = scanHeight, source.Next; source.Next == "" {
			cursor = Cursor{from: selectLaterPosition(cursor.from, protocol.Position{Height: scanHeight + 1})}
		}
		if len(records) > 0 || source.Next == "" {
			return &Page{Records: records, Next: cursor, HasMore: source.Next != "" || len(records) == 0}, nil
		}
		limit = min(4*limit, client.MaxPageLength)
	}
	return &Page{Next: cursor, HasMore: true}, nil
}

// ReadStarts is a concurrent ReadStart for each of keys. The record is nil where that gives permits.ErrArchiveOutage.
func (t *Tracker) ReadStarts(ctx context.Context, keys []protocol.TransferKey) ([]*client.TransferRecord, error) {
	records := make([]*client.TransferRecord, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads / 2)
	for index, key := range keys {
		if records[index] = t.FindCachedStart(key); records[index] != nil {
			continue
		}
		group.Go(func() error {
			record, err := t.ReadStart(ctx, key)
			switch {
			case errors.Is(err, permits.ErrArchiveOutage):
				return nil
			case err == nil && !record.Status.HasEnding():
				return fmt.Errorf("transfer %s of firm %d has status %s, expected that of a start", key.ID, key.Firm, record.Status)
			}
			records[index] = record
			return err
		})
	}
	return records, group.Wait()
}
