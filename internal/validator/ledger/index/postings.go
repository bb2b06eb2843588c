package index

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A posting links a key to a cursor. The key is an account, or a feed or list, which is an account of an impossible firm.
const (
	feedFirm      = math.MaxUint16
	rejectionFirm = math.MaxUint16 - 1
	// ProposalList is the key of the settled governance operations.
	ProposalList protocol.AccountID = (math.MaxUint16 - 2) << 48
	pendingFirm                     = math.MaxUint16 - 3
	messageFirm                     = math.MaxUint16 - 4
	// FeedChunkRows is the granularity of feeds. A firm has one posting, of its last movement, for each chunk of a block
	// in which it has any. That costs a small fraction of a posting for each transfer.
	FeedChunkRows = 512
)

// GetFeedKey returns the key of a firm's feed.
func GetFeedKey(firm protocol.FirmID) protocol.AccountID {
	return protocol.NewAccountID(feedFirm, uint64(firm))
}

// GetRejectionList returns the key of a firm's rejected transfers.
func GetRejectionList(firm protocol.FirmID) protocol.AccountID {
	return protocol.NewAccountID(rejectionFirm, uint64(firm))
}

// GetPendingList returns the key of the entries that started or ended a pending transfer from firm, or a reservation to it.
func GetPendingList(firm protocol.FirmID) protocol.AccountID {
	return protocol.NewAccountID(pendingFirm, uint64(firm))
}

// GetMessageList returns the key of the delivered messages from or to firm.
func GetMessageList(firm protocol.FirmID) protocol.AccountID {
	return protocol.NewAccountID(messageFirm, uint64(firm))
}

// Postings are those of one block, each kind in cursor order.
type Postings struct {
	Accounts, Feeds []sortedruns.Record // Accounts includes the lists
}

// BuildPostings returns the postings of a block's rows, the first of which has the number firstRow.
func BuildPostings(rows []execution.Row, firstRow uint64) Postings {
	postings := Postings{Accounts: make([]sortedruns.Record, 0, 2*len(rows))}
	var feedEnds [protocol.MaxFirms]int32 // 1 more than the index of each firm's last posting
	var chunkStart int32
	for index := range rows {
		row, rowNumber := &rows[index], firstRow+uint64(index)
		if rowNumber%FeedChunkRows == 0 {
			chunkStart = int32(len(postings.Feeds))
		}
		if list, isListed := findList(row); isListed {
			postings.Accounts = append(postings.Accounts, sortedruns.Record{Key: uint64(list), Value: uint64(NewCursor(rowNumber, execution.SideDebit))})
		}
		for side, firm := range row.Firms {
			cursor := uint64(NewCursor(rowNumber, side))
			if side == execution.SideDebit && row.IsPendingEvent() || firm != row.Firms[execution.SideDebit] && row.IsReservationEvent() {
				postings.Accounts = append(postings.Accounts, sortedruns.Record{Key: uint64(GetPendingList(firm)), Value: cursor})
			} else if row.Kind == execution.KindMessage {
				postings.Accounts = append(postings.Accounts, sortedruns.Record{Key: uint64(GetMessageList(firm)), Value: cursor})
			}
			if !row.HasMovement(side) {
				continue
			}
			postings.Accounts = append(postings.Accounts, sortedruns.Record{Key: uint64(row.Accounts[side]), Value: cursor})
			if feedEnds[firm] <= chunkStart {
				postings.Feeds = append(postings.Feeds, sortedruns.Record{Key: uint64(GetFeedKey(firm))})
				feedEnds[firm] = int32(len(postings.Feeds))
			}
			postings.Feeds[feedEnds[firm]-1].Value = cursor
		}
	}
	slices.SortFunc(postings.Feeds, func(left, right sortedruns.Record) int { return cmp.Compare(left.Value, right.Value) })
	return postings
}

// findList returns the list that has the row.
func findList(row *execution.Row) (list protocol.AccountID, exists bool) {
	if row.Result == protocol.ResultSettled {
		return ProposalList, row.IsProposal
	}
	return GetRejectionList(row.Firms[execution.SideDebit]), row.IsRejectedTransfer()
}

// slice returns the postings from start to before end that may have key.
func (p *Postings) slice(key protocol.AccountID, start, end Cursor) []sortedruns.Record {
	postings := p.Accounts
	if key.Firm() == feedFirm {
		postings = p.Feeds
	}
	countBefore := func(cursor Cursor) int {
		return sort.Search(len(postings), func(index int) bool { return postings[index].Value >= uint64(cursor) })
	}
	return postings[countBefore(min(start, end)):countBefore(end)]
}

// GetEndCursor returns the cursor at which the next block starts.
func (v *View) GetEndCursor() Cursor { return NewCursor(v.RowCount, execution.SideDebit) }

// splitPostings returns the layers that have the view's postings from storedEnd on. The runs have the others.
func (v *View) splitPostings() (layers []*layer, storedEnd Cursor) {
	if layers = v.listUnflushedLayers(); len(layers) == 0 {
		return nil, v.GetEndCursor()
	}
	return layers, NewCursor(layers[len(layers)-1].firstRow, execution.SideDebit)
}

// ListCursors returns the first limit postings of key from start to before end, or ErrReleased.
func (v *View) ListCursors(key protocol.AccountID, start, end Cursor, limit int) ([]Cursor, error) {
	layers, storedEnd := v.splitPostings()
	values, err := v.index.postings.ListValues(v.index.HashAccount(key), uint64(start), uint64(min(end, storedEnd)), limit)
	if err := v.index.checkHistoryRead(start, err); err != nil {
		return nil, err
	}
	cursors := make([]Cursor, len(values))
	for index, value := range values {
		cursors[index] = Cursor(value)
	}
	for _, source := range slices.Backward(layers) {
		for _, posting := range source.postings.slice(key, start, end) {
			if len(cursors) >= limit {
				return cursors, nil
			}
			if posting.Key == uint64(key) {
				cursors = append(cursors, Cursor(posting.Value))
			}
		}
	}
	return cursors, nil
}

// FindLastMovement is FindLastCursors for one account, up to the view's end. It searches only blocks that changed the account's balance.
func (v *View) FindLastMovement(account protocol.AccountID, start Cursor) (cursor Cursor, exists bool, _ error) {
	layers, storedEnd := v.splitPostings()
	hash := v.index.HashAccount(account)
	for _, source := range layers {
		if _, isChanged := source.balances.FindValue(hash, account); !isChanged {
			continue
		}
		for _, posting := range slices.Backward(source.postings.Accounts) {
			if posting.Key == uint64(account) {
				return Cursor(posting.Value), Cursor(posting.Value) >= start, nil
			}
		}
	}
	value, exists, err := v.index.postings.FindLastValue(hash, uint64(storedEnd))
	return Cursor(value), exists && Cursor(value) >= start, v.index.checkHistoryRead(start, err)
}

// FindLastCursors returns the last posting from start to before end of each of the ascending accounts that has one, or ErrReleased.
func (v *View) FindLastCursors(accounts []protocol.AccountID, start, end Cursor) (map[protocol.AccountID]Cursor, error) {
	cursors := make(map[protocol.AccountID]Cursor)
	if len(accounts) == 0 {
		return cursors, nil
	}
	// One pass over the postings in memory serves all accounts.
	layers, storedEnd := v.splitPostings()
	lowest, highest := accounts[0], accounts[len(accounts)-1]
	for _, source := range slices.Backward(layers) {
		for _, posting := range source.postings.slice(lowest, start, end) {
			if account := protocol.AccountID(posting.Key); account >= lowest && account <= highest {
				cursors[account] = Cursor(posting.Value)
			}
		}
	}
	for _, account := range accounts {
		if _, exists := cursors[account]; exists {
			continue
		}
		value, exists, err := v.index.postings.FindLastValue(v.index.HashAccount(account), uint64(min(end, storedEnd)))
		if err != nil {
			return nil, v.index.checkError(err)
		}
		if exists && Cursor(value) >= start {
			cursors[account] = Cursor(value)
		}
	}
	return cursors, v.index.checkHistoryRead(start, nil)
}
