package statesync

import (
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// pageLocation describes a page of a table, as it was in chunks that had their digests.
type pageLocation struct {
	firstAccount protocol.AccountID
	offset       uint64
	length       int
	checksum     uint32
}

// balanceLookup finds accounts in the table of one state. A table has no index, so the first lookup reads all of it.
type balanceLookup struct {
	mutex sync.Mutex
	table changelog.Prefix
	// isUnreadable holds until the next state.
	isUnreadable bool
	pages        []pageLocation
	// page is the one that was read last, at pageOffset.
	page       balancePage
	pageOffset uint64
}

// FindStateBalance returns the balance of account in the last certified state up to height. isKnown is false if that state has fewer
// than minRowCount rows, or cannot be read.
func (s *Store) FindStateBalance(account protocol.AccountID, minRowCount, height uint64) (balance execution.StoredBalance, isKnown bool) {
	state, stored, err := s.findCertifiedTable(height)
	if state == nil || err != nil || countKeys(state.Keys) < minRowCount {
		return balance, false
	}
	lookup := &s.lookup
	lookup.mutex.Lock()
	defer lookup.mutex.Unlock()
	if lookup.table != state.Balances {
		lookup.pages, err = s.listPages(stored, state.Balances)
		lookup.table, lookup.isUnreadable, lookup.pageOffset = state.Balances, err != nil, 0
	}
	if lookup.isUnreadable {
		return balance, false
	}
	pageCount := sort.Search(len(lookup.pages), func(index int) bool { return lookup.pages[index].firstAccount > account })
	if pageCount == 0 {
		return balance, true
	}
	if !lookup.loadPage(stored.Log, lookup.pages[pageCount-1]) {
		return balance, false
	}
	index, exists := slices.BinarySearchFunc(lookup.page.balances, account, compareAccount)
	if exists {
		balance = execution.StoredBalance{Amount: lookup.page.balances[index].Amount, Exists: true}
	}
	return balance, true
}

func (s *Store) listPages(stored storedStream, table changelog.Prefix) (pages []pageLocation, _ error) {
	reader := stored.NewReader(changelog.Writer{Prefix: getFirstCheckpoint(s.genesis).Prefix}, table)
	if _, err := reader.ReadEncodedRecord(); err != nil {
		return nil, err
	}
	for {
		record, err := reader.ReadEncodedRecord()
		if len(record) == 0 {
			return pages, err
		}
		// A page starts with its first account.
		firstAccount, _ := binary.Uvarint(record)
		pages = append(pages, pageLocation{
			firstAccount: protocol.AccountID(firstAccount), offset: reader.GetOffset() - uint64(len(record)), length: len(record), checksum: store.ComputeChecksum(record),
		})
	}
}

// loadPage reports whether page has the content of location.
func (l *balanceLookup) loadPage(table *changelog.Log, location pageLocation) bool {
	if l.pageOffset != location.offset {
		data := make([]byte, location.length)
		if l.pageOffset = 0; table.ReadBytes(location.offset, data) != nil || store.ComputeChecksum(data) != location.checksum || codec.Decode(data, &l.page) != nil {
			return false
		}
		l.pageOffset = location.offset
	}
	return true
}
