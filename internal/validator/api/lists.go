package api

import (
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// maxPageProposals bounds a page's memory, because a proposal has up to 64 KiB.
const maxPageProposals = 100

func (s *Server) listAccounts(c *call) error {
	firm, limit := c.getFirm(), int(c.getLimit(wire.MaxPageLength))
	first := protocol.NewAccountID(firm, c.getQueryUint("from", 0, 0, protocol.MaxAccountNumber))
	if err := s.checkFirm(c, firm); err != nil {
		return err
	}
	if err := s.acquireStream(c); err != nil {
		return err
	}
	page, head, err := s.ledger.ListCurrentAccounts(first, limit)
	if err != nil {
		return err
	}
	c.holdPage(recordBytes * len(page.Accounts))
	if err := c.chargeReads(len(page.Accounts) / movementsPerRead); err != nil {
		return err
	}
	fields := struct {
		wire.AccountPage
		Accounts *struct{} `json:"accounts,omitempty"` // hides the field that is streamed
	}{AccountPage: wire.AccountPage{Height: head.Header.Height, Next: page.Next.Number(), HasMore: page.HasMore}}
	return c.writeJSONList(&fields, "accounts", func(emit func(any) error) error {
		for _, account := range page.Accounts {
			if err := emit(c.convertAccount(account, head)); err != nil {
				return err
			}
		}
		return nil
	})
}

// writeEntryPage responds with the page that readPage reads from start, as the array listName.
func (s *Server) writeEntryPage(c *call, start listStart, listName string, readPage func(query.Cursor) (*query.EntryPage, error), convert func(*query.Entry) (any, error)) error {
	cursor, err := s.resolveStart(c, start)
	if err != nil {
		return err
	}
	if err := s.acquireStreamAtCursor(c, cursor); err != nil {
		return err
	}
	page, err := readPage(query.Cursor(cursor))
	if err != nil {
		return err
	}
	c.holdPage(measureEntries(page.Entries))
	if err := c.chargeReads(len(page.Entries)/movementsPerRead + page.ScannedCount/scannedRowsPerRead); err != nil {
		return err
	}
	c.showsHead = !page.HasMore
	progress := wire.Checkpoint{Next: wire.Cursor(page.Next), Height: page.Head.Header.Height, HasMore: page.HasMore, StaleMillis: c.staleMillis}
	return c.writeJSONList(progress, listName, func(emit func(any) error) error {
		for _, entry := range page.Entries {
			element, err := convert(entry)
			if err != nil {
				return err
			}
			if err := emit(element); err != nil {
				return err
			}
		}
		return nil
	})
}

const scannedRowsPerRead = 1000

func (s *Server) listRejections(c *call) error {
	firm, limit, start := c.getFirm(), int(c.getLimit(wire.MaxPageLength)), c.getListStart()
	if err := s.checkFirm(c, firm); err != nil {
		return err
	}
	readPage := func(cursor query.Cursor) (*query.EntryPage, error) {
		return s.getReader(c).ListRejections(firm, cursor, limit)
	}
	return s.writeEntryPage(c, start, "transfers", readPage, func(entry *query.Entry) (any, error) { return convertEntry(entry), nil })
}

func (s *Server) listProposals(c *call) error {
	limit, start := min(int(c.getLimit(wire.MaxPageLength)), maxPageProposals), c.getListStart()
	if c.parameterErr != nil {
		return c.parameterErr
	}
	readPage := func(cursor query.Cursor) (*query.EntryPage, error) {
		return s.getReader(c).ListProposals(cursor, limit)
	}
	return s.writeEntryPage(c, start, "proposals", readPage, func(entry *query.Entry) (any, error) {
		record := &wire.ProposalRecord{Firm: entry.Key.Firm, ID: entry.Key.ID, Position: entry.Position, Timestamp: entry.Timestamp}
		if err := codec.Decode(entry.Operation.Payload, &record.Governance); err != nil {
			return nil, err
		}
		if record.Proposal.Actions == nil {
			record.Proposal.Actions = []protocol.Action{}
		}
		return record, nil
	})
}
