package index

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// comparison checks every read of a view against its model. A wrong answer ends the test.
type comparison struct {
	t           *testing.T
	random      *rand.Rand
	view        *View
	model       model
	floorHeight uint64
	start, end  Cursor // of the blocks above the floor
	readErrors  []error
}

// compareView returns the errors of the reads that gave no answer.
func (f *fixture) compareView(view *View, expected model) []error {
	c := &comparison{
		t: f.t, random: f.random, view: view, model: expected, floorHeight: f.floorHeight,
		start: Cursor(2 * expected.getEndRow(f.floorHeight)), end: Cursor(2 * len(expected.rows)),
	}
	c.checkAnswer("Height", nil, view.Height, nil, expected.getHeight())
	c.checkAnswer("GetEndCursor", nil, view.GetEndCursor(), nil, c.end)
	c.compareTables()
	c.compareKeys()
	c.compareAccounts()
	c.compareFeeds()
	c.compareList(ProposalList, isSettledProposal)
	return c.readErrors
}

func (f *fixture) requireModelAnswers() {
	f.t.Helper()
	require.NoError(f.t, errors.Join(f.compareView(f.view, f.model)...))
	if !f.view.IsExact() {
		f.t.Fatal("IsExact is false for the latest view")
	}
}

func (c *comparison) checkAnswer(method string, argument, actual any, err error, expected any) {
	if err != nil {
		c.readErrors = append(c.readErrors, fmt.Errorf("%s(%v): %w", method, argument, err))
	} else if !reflect.DeepEqual(actual, expected) {
		c.t.Fatalf("at height %d, %s(%v) gives %v, expected %v", c.view.Height, method, argument, actual, expected)
	}
}

func (c *comparison) generateRange() (start, end Cursor) {
	first, second := c.start+Cursor(c.random.Uint64N(uint64(c.end-c.start)+1)), c.start+Cursor(c.random.Uint64N(uint64(c.end-c.start)+1))
	return min(first, second), max(first, second)
}

func (c *comparison) compareTables() {
	for blockIndex, expected := range c.model.blocks {
		height := uint64(blockIndex) + 1
		block, err := c.view.index.ReadBlockRow(height)
		c.checkAnswer("ReadBlockRow", height, block, err, &expected)
		if height <= c.floorHeight {
			continue
		}
		addresses, err := c.view.index.ReadBatchAddresses(expected.FirstBatchRow, expected.FirstBatchRow+2)
		c.checkAnswer("ReadBatchAddresses", expected.FirstBatchRow, addresses, err, c.model.batchAddresses[expected.FirstBatchRow:][:2])
		expectedRows := []execution.EntryRow{}
		for _, row := range c.model.rows[expected.FirstRow:expected.EndRow] {
			expectedRows = append(expectedRows, row.EntryRow)
		}
		rows, err := c.view.index.ReadEntryRows(expected.FirstRow, expected.EndRow)
		c.checkAnswer("ReadEntryRows", expected.FirstRow, rows, err, expectedRows)
	}
}

func (c *comparison) compareKeys() {
	for expectedNumber, row := range c.model.rows {
		key := row.GetKey()
		rowNumber, exists, err := c.view.FindRow(key)
		c.checkAnswer("FindRow", key, exists, err, row.HasKey())
		if exists {
			c.checkAnswer("FindRow", key, rowNumber, err, uint64(expectedNumber))
		}
		key.Firm++
		_, exists, err = c.view.FindRow(key)
		c.checkAnswer("FindRow", key, exists, err, false)
	}
}

func (c *comparison) compareAccounts() {
	start, end := c.generateRange()
	expectedCursors := make(map[protocol.AccountID]Cursor)
	for _, account := range listAccounts() {
		if balance, err := c.view.FindBalance(account); c.view.IsExact() {
			c.checkAnswer("FindBalance", account, balance, err, c.model.findBalance(account))
		}
		c.compareList(account, selectAccount(account))
		for _, cursor := range c.model.listCursors(selectAccount(account), start, end) {
			expectedCursors[account] = cursor
		}
	}
	cursors, err := c.view.FindLastCursors(listAccounts(), start, end)
	c.checkAnswer("FindLastCursors", []Cursor{start, end}, cursors, err, expectedCursors)
}

// compareList reads all postings of key, and a random page of them.
func (c *comparison) compareList(key protocol.AccountID, isListed rowFilter) {
	cursors, err := c.view.ListCursors(key, c.start, c.end, int(c.end)+1)
	c.checkAnswer("ListCursors", key, cursors, err, c.model.listCursors(isListed, c.start, c.end))

	start, end := c.generateRange()
	limit, expected := 1+c.random.IntN(8), c.model.listCursors(isListed, start, end)
	cursors, err = c.view.ListCursors(key, start, end, limit)
	c.checkAnswer("ListCursors", []any{key, start, end, limit}, cursors, err, expected[:min(limit, len(expected))])
}

func (c *comparison) compareFeeds() {
	for firm := range protocol.FirmID(firmCount) {
		c.compareList(GetRejectionList(firm), selectRejections(firm))
		cursors, err := c.view.ListCursors(GetFeedKey(firm), c.start, c.end, int(c.end)+1)
		c.checkAnswer("ListCursors", GetFeedKey(firm), cursors, err, c.model.listFeedCursors(firm, c.start))
		if start, end := c.generateRange(); start < end {
			visited := []Cursor{}
			err := c.view.index.VisitFirmRows(firm, start, end-1, func(cursor Cursor, row *execution.EntryRow) bool {
				c.checkAnswer("VisitFirmRows", cursor, *row, nil, c.model.rows[cursor/2].EntryRow)
				visited = append(visited, cursor)
				return true
			})
			c.checkAnswer("VisitFirmRows", []any{firm, start, end - 1}, visited, err, c.model.listCursors(selectFirm(firm), start, end))
		}
	}
}
