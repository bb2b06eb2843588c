package lookup

import (
	"context"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/markers"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// findKeysAtPosition returns the key of the firm's movement at position, if its payer is one of payers.
func (f *Finder) findKeysAtPosition(ctx context.Context, position protocol.Position, payers []protocol.FirmID) (keys []protocol.TransferKey, _ error) {
	if position.Height > f.Ledger.MinHeight() {
		return nil, nil // The preceding reads have shown the validator's head.
	}
	_, err := f.ScanFeed(ctx, position.Height, position.Height, func(source *client.Movement) (bool, error) {
		if key, isPayment := getPaymentKey(source); isPayment && source.Position == position && slices.Contains(payers, key.Firm) {
			keys = []protocol.TransferKey{key}
		}
		return source.Position.Index < position.Index, nil
	})
	return keys, err
}

func getPaymentKey(source *client.Movement) (_ protocol.TransferKey, isPayment bool) {
	if source.Transfer == nil {
		return protocol.TransferKey{}, false
	}
	return source.Transfer.GetPaymentKey(), true
}

// firstPageLength keeps a short range from costing a full page of the blocks after it.
const firstPageLength = 16

// ScanFeed visits the firm's movements of the blocks from fromHeight to toHeight, which must exist, while visit returns true.
func (f *Finder) ScanFeed(ctx context.Context, fromHeight, toHeight uint64, visit func(*client.Movement) (bool, error)) (isComplete bool, _ error) {
	for query := (client.FeedQuery{Firm: f.Firm, FromHeight: fromHeight, Limit: firstPageLength}); ; {
		page, err := readWithPermit(ctx, f, func(ctx context.Context) (*client.FeedPage, error) { return f.Ledger.GetFeed(ctx, query) })
		if err != nil {
			return false, err
		}
		for index := range page.Movements {
			if page.Movements[index].Position.Height > toHeight {
				return true, nil
			}
			if isContinued, err := visit(&page.Movements[index]); !isContinued || err != nil {
				return false, err
			}
		}
		if !page.HasMore {
			return true, nil
		}
		query.FromHeight, query.Cursor, query.Limit = 0, page.Next, min(4*query.Limit, client.MaxPageLength)
	}
}

// scanRejections is ScanFeed for the debits that the ledger has rejected.
func (f *Finder) scanRejections(ctx context.Context, fromHeight, toHeight uint64, visit func(*protocol.Transfer) (bool, error)) (isComplete bool, _ error) {
	return scanPages(fromHeight, toHeight, func(query client.FeedQuery) ([]client.TransferRecord, client.Checkpoint, error) {
		page, err := f.Ledger.ListRejections(ctx, f.Firm, client.ListQuery{FromHeight: query.FromHeight, Cursor: query.Cursor, Limit: query.Limit})
		if err != nil {
			return nil, client.Checkpoint{}, err
		}
		return page.Transfers, client.Checkpoint{Next: page.Next, HasMore: page.HasMore}, nil
	}, func(record *client.TransferRecord) (bool, error) {
		if transfer := record.Transfer; transfer != nil && !transfer.Kind.NeedsAgent() && !transfer.Kind.IsSignedEnding() && !markers.IsMarker(transfer) {
			return visit(transfer)
		}
		return true, nil
	})
}

// scanStarts is ScanFeed for the entries that start a pending transfer from the firm, or a reservation to it.
func (f *Finder) scanStarts(ctx context.Context, fromHeight, toHeight uint64, visit func(*protocol.Transfer) (bool, error)) (isComplete bool, _ error) {
	return scanPages(fromHeight, toHeight, func(query client.FeedQuery) ([]client.TransferRecord, client.Checkpoint, error) {
		query.Firm = f.Firm
		page, err := readWithPermit(ctx, f, func(ctx context.Context) (*client.PendingFeedPage, error) { return f.Ledger.GetPendingFeed(ctx, query) })
		if client.GetCode(err) == client.CodeUnknownRoute {
			return nil, client.Checkpoint{}, nil // The validator's release has no pending transfers.
		} else if err != nil {
			return nil, client.Checkpoint{}, err
		}
		return page.Transfers, page.Checkpoint, nil
	}, func(record *client.TransferRecord) (bool, error) {
		if !record.Status.HasEnding() {
			return true, nil
		}
		return visit(record.Transfer)
	})
}

// scanPages visits the records of the blocks from fromHeight to toHeight that readPage lists, while visit returns true.
func scanPages(fromHeight, toHeight uint64, readPage func(client.FeedQuery) ([]client.TransferRecord, client.Checkpoint, error), visit func(*client.TransferRecord) (bool, error)) (isComplete bool, _ error) {
	for query := (client.FeedQuery{FromHeight: fromHeight, Limit: firstPageLength}); ; {
		records, end, err := readPage(query)
		if err != nil {
			return false, err
		}
		for index := range records {
			if records[index].Position.Height > toHeight {
				return true, nil
			}
			if isContinued, err := visit(&records[index]); !isContinued || err != nil {
				return false, err
			}
		}
		if !end.HasMore {
			return true, nil
		}
		query.FromHeight, query.Cursor, query.Limit = 0, end.Next, min(4*query.Limit, client.MaxPageLength)
	}
}
