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
func (f *Finder) scanRejections(ctx context.Context, fromHeight, toHeight uint64, visit func(*client.Movement) (bool, error)) (isComplete bool, _ error) {
	for query := (client.ListQuery{FromHeight: fromHeight, Limit: firstPageLength}); ; {
		page, err := f.Ledger.ListRejections(ctx, f.Firm, query)
		if err != nil {
			return false, err
		}
		for _, record := range page.Transfers {
			if record.Position.Height > toHeight {
				return true, nil
			}
			if transfer := record.Transfer; transfer != nil && !transfer.Kind.NeedsAgent() && !transfer.Kind.IsSignedEnding() && !markers.IsMarker(transfer) {
				if isContinued, err := visit(&client.Movement{Position: record.Position, Amount: -transfer.Amount, Transfer: transfer}); !isContinued || err != nil {
					return false, err
				}
			}
		}
		if !page.HasMore {
			return true, nil
		}
		query.FromHeight, query.Cursor, query.Limit = 0, page.Next, min(4*query.Limit, client.MaxPageLength)
	}
}
