package api

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// reportKeepaliveInterval is the time after which a report that is still reading sends white space.
const reportKeepaliveInterval = 500 * time.Millisecond

const (
	// openingBalanceBytes is the memory of one element of reportBuilder.openingBalances or reportBuilder.otherMovedAccounts.
	openingBalanceBytes       = 48
	defaultMaxOpeningBalances = 1 << 18
)

// accountSet has one bit for each account, in words of consecutive accounts.
type accountSet map[protocol.AccountID]uint64

func (s accountSet) add(id protocol.AccountID) { s[id/64] |= 1 << (id % 64) }

func (s accountSet) contains(id protocol.AccountID) bool { return s[id/64]&(1<<(id%64)) != 0 }

// flowKey names a flow. The counterparty of funding and defunding is the firm of protocol.ExternalAccount.
type flowKey struct {
	currency     protocol.Currency
	counterparty protocol.FirmID
}

// reportBuilder is the state of one GET /v1/firms/{firm}/report.
type reportBuilder struct {
	*call
	server  *Server
	summary wire.ReportSummary
	flows   map[flowKey]*wire.Flow
	// openingBalances has the first accounts with a movement in the range, and otherMovedAccounts the rest, whose balances are read again.
	openingBalances    map[protocol.AccountID]protocol.Amount
	otherMovedAccounts accountSet
	lastWriteTime      time.Time
}

func (s *Server) getReport(c *call) error {
	firm := c.getFirm()
	c.rejectBoth("from_height", "from_time")
	c.rejectBoth("to_height", "to_time")
	if err := s.checkFirm(c, firm); err != nil {
		return err
	}
	var blocks query.StatementQuery
	if err := s.resolveRange(c, &blocks); err != nil {
		return err
	}
	if err := s.acquireStreamOfClass(c, streamHistory); err != nil {
		return err
	}
	b := &reportBuilder{
		call: c, server: s, flows: make(map[flowKey]*wire.Flow), openingBalances: make(map[protocol.AccountID]protocol.Amount), lastWriteTime: s.wallClock(),
		otherMovedAccounts: make(accountSet),
		summary:            wire.ReportSummary{Firm: firm, FromHeight: blocks.FromHeight, ToHeight: blocks.ToHeight, Positions: []wire.NetPosition{}, Funding: []wire.Flow{}},
	}
	if err := b.sumMovements(); err != nil {
		return err
	}
	b.listFlows()
	return c.writeJSONList(&b.summary, "accounts", b.emitAccounts)
}

// finishPage paces the report after a page that costs readCount.
func (b *reportBuilder) finishPage(readCount int) error {
	if err := b.worker.yield(b.request.Context()); err != nil {
		return err
	}
	return b.chargeReads(readCount)
}

// sendKeepalive writes white space, which may precede a JSON value or follow an element, so that the client does not take a long report
// for a dead validator.
func (b *reportBuilder) sendKeepalive() error {
	if b.server.wallClock().Sub(b.lastWriteTime).Abs() < reportKeepaliveInterval {
		return nil
	}
	b.lastWriteTime = b.server.wallClock()
	output := cmp.Or(b.output, b.newStream(wire.MediaTypeJSON))
	if err := cmp.Or(output.WriteByte(' '), output.Flush()); err != nil {
		return err
	}
	return b.runBlocking(b.flush)
}

func (b *reportBuilder) sumMovements() error {
	cursor, err := b.server.ledger.GetCursor(b.summary.FromHeight)
	if err != nil {
		return err
	}
	for {
		page, err := b.server.getReader(b.call).ReadFeed(b.summary.Firm, cursor, wire.MaxPageLength)
		if err != nil {
			return err
		}
		b.holdPage(measureMovements(page.Movements) + openingBalanceBytes*(len(b.openingBalances)+len(b.otherMovedAccounts)))
		for index := range page.Movements {
			if page.Movements[index].Position.Height > b.summary.ToHeight {
				return nil
			}
			b.addMovement(&page.Movements[index])
		}
		if err := b.finishPage(len(page.Movements) / movementsPerRead); err != nil || !page.HasMore {
			return err
		}
		if err := b.sendKeepalive(); err != nil {
			return err
		}
		cursor = page.Next
	}
}

func (b *reportBuilder) addMovement(movement *query.Movement) {
	switch _, isKnown := b.openingBalances[movement.Account]; {
	case isKnown:
	case len(b.openingBalances) < b.server.maxOpeningBalances:
		b.openingBalances[movement.Account] = movement.Balance - movement.Amount
	default:
		b.otherMovedAccounts.add(movement.Account)
	}
	other := protocol.ExternalAccount
	if transfer := movement.Transfer; transfer != nil {
		if other = transfer.Debit; movement.Amount < 0 {
			other = transfer.Credit
		}
	}
	key := flowKey{currency: movement.Currency, counterparty: other.Firm()}
	flow := b.flows[key]
	if flow == nil {
		flow = &wire.Flow{Currency: movement.Currency}
		b.flows[key] = flow
	}
	if flow.Net = flow.Net.Add(movement.Amount); movement.Amount < 0 {
		flow.Debits, flow.DebitCount = flow.Debits.Add(-movement.Amount), flow.DebitCount+1
	} else {
		flow.Credits, flow.CreditCount = flow.Credits.Add(movement.Amount), flow.CreditCount+1
	}
}

func (b *reportBuilder) listFlows() {
	compareKeys := func(left, right flowKey) int {
		return cmp.Or(bytes.Compare(left.currency[:], right.currency[:]), cmp.Compare(left.counterparty, right.counterparty))
	}
	for _, key := range slices.SortedFunc(maps.Keys(b.flows), compareKeys) {
		if key.counterparty == protocol.ExternalAccount.Firm() {
			b.summary.Funding = append(b.summary.Funding, *b.flows[key])
		} else {
			b.summary.Positions = append(b.summary.Positions, wire.NetPosition{Counterparty: key.counterparty, Flow: *b.flows[key]})
		}
	}
}

// readOpeningAccounts returns a page of accounts as they were before the range, or nil if none is in otherMovedAccounts.
func (b *reportBuilder) readOpeningAccounts(registry *registry.Registry, accounts []query.Account) ([]query.Account, error) {
	if !slices.ContainsFunc(accounts, func(account query.Account) bool { return b.otherMovedAccounts.contains(account.ID) }) {
		return nil, nil
	}
	return rereadAccounts(accounts, func(first protocol.AccountID, limit int) ([]query.Account, error) {
		if err := b.sendKeepalive(); err != nil {
			return nil, err
		}
		page, err := b.server.getReader(b.call).ListAccounts(registry, first, b.summary.FromHeight-1, limit)
		if err != nil {
			return nil, err
		}
		return page.Accounts, nil
	})
}

// rereadAccounts returns what readPage has for each of accounts. A page that waits for the archive is shorter than limit, but not empty.
func rereadAccounts(accounts []query.Account, readPage func(first protocol.AccountID, limit int) ([]query.Account, error)) (results []query.Account, _ error) {
	for len(results) < len(accounts) {
		page, err := readPage(accounts[len(results)].ID, len(accounts)-len(results))
		if err != nil {
			return nil, err
		}
		results = append(results, page...)
	}
	return results, nil
}

// emitAccounts omits empty, unused accounts, so an account that is opened later does not change the report.
func (b *reportBuilder) emitAccounts(emit func(any) error) error {
	registry := b.server.ledger.Head().Registry
	for first := protocol.NewAccountID(b.summary.Firm, 0); ; {
		if err := b.sendKeepalive(); err != nil {
			return err
		}
		page, err := b.server.getReader(b.call).ListAccounts(registry, first, b.summary.ToHeight, wire.MaxPageLength)
		if err != nil {
			return err
		}
		openingAccounts, err := b.readOpeningAccounts(registry, page.Accounts)
		if err != nil {
			return err
		}
		emittedCount := 0
		for index, account := range page.Accounts {
			opening, hasMovement := b.openingBalances[account.ID]
			if b.otherMovedAccounts.contains(account.ID) {
				opening = openingAccounts[index].Balance
			} else if !hasMovement {
				if opening = account.Balance; opening == 0 {
					continue
				}
			}
			emittedCount++
			if err := emit(&wire.AccountBalances{ID: account.ID, Currency: account.Currency, OpeningBalance: opening, ClosingBalance: account.Balance}); err != nil {
				return err
			}
		}
		if err := b.finishPage(emittedCount/movementsPerRead + len(page.Accounts)/scannedRowsPerRead); err != nil || !page.HasMore {
			return err
		}
		first = page.Next
	}
}
