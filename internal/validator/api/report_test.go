package api

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func TestReportOfManyEmptyAccountsIsCheapAndNeverSilent(t *testing.T) {
	const accountCount = 100_000
	var clockReadCount atomic.Int64
	f := newFixture(t, func(config *Config) {
		config.WallClock = func() time.Time { return time.Unix(clockReadCount.Add(1), 0) }
	})
	action := protocol.Action{Type: protocol.ActionOpenAccounts, Account: protocol.NewAccountID(0, 1_000_000), Count: accountCount, Currency: devnet.Currency}
	operation := &protocol.Operation{ID: f.newID(), Kind: protocol.OperationAdministration, Payload: codec.Encode(&protocol.Administration{Actions: []protocol.Action{action}})}
	transfer := f.newTransfer(5)
	transfer.Credit = action.Account + accountCount - 1
	f.commitBlock(f.signUnchecked(&protocol.Transaction{Expiry: farExpiry, Operation: operation}, f.secrets.Firms[0].Administration), f.sign(farExpiry, transfer))
	records := f.server.limits.getFirmLimits(0).records
	records.SetLimit(1e-9) // no token returns

	actual := f.request(f.connectTLS(f.secrets.Firms[0].Access), "/v1/firms/0/report", nil)
	accounts := decodeReply[client.Report](f, actual).Accounts
	expectEqual(t, "last account", accounts[len(accounts)-1].ID, transfer.Credit)
	if readCount := float64(records.Burst()) - records.Tokens(); readCount > accountCount/100 {
		t.Errorf("the report cost %.0f reads, expected at most %d", readCount, accountCount/100)
	}
	if count := strings.Count(actual.body, " "); count < accountCount/client.MaxPageLength-1 {
		t.Errorf("the report has %d keepalives, expected one for each page of %d accounts", count, client.MaxPageLength)
	}
}

func TestReportOfManyMovingAccountsFitsTheMemory(t *testing.T) {
	const accountCount, firstNumber = 60_000, 1_000_000
	f := newFixture(t)
	first := protocol.NewAccountID(0, firstNumber)
	action := protocol.Action{Type: protocol.ActionOpenAccounts, Account: first, Count: accountCount + 1, Currency: devnet.Currency}
	operation := &protocol.Operation{ID: f.newID(), Kind: protocol.OperationAdministration, Payload: codec.Encode(&protocol.Administration{Actions: []protocol.Action{action}})}
	f.commitBlock(f.signUnchecked(&protocol.Transaction{Expiry: farExpiry, Operation: operation}, f.secrets.Firms[0].Administration))
	// Block 2 gives each third account a balance. In block 3, an amount passes through every account but the last.
	var deposits, chain []protocol.Transfer
	for index := range protocol.AccountID(accountCount) {
		deposit, link := f.newTransfer(1), f.newTransfer(2)
		if deposit.Credit, link.Credit = first+index, first+index; index%3 == 0 {
			deposits = append(deposits, deposit)
		}
		if index > 0 {
			link.Debit = first + index - 1
		}
		chain = append(chain, link)
	}
	for _, transfers := range [][]protocol.Transfer{deposits, chain} {
		var transactions []*protocol.Transaction
		for chunk := range slices.Chunk(transfers, 100) {
			transactions = append(transactions, f.sign(farExpiry, chunk...))
		}
		f.commitBlock(transactions...)
	}
	f.server.limits.getFirmLimits(0).records.SetLimit(rate.Inf)
	f.server.maxOpeningBalances = 1000
	f.setMemoryLimits(accountCount * openingBalanceBytes)

	var report client.Report
	f.check(f.connectTLS(f.secrets.Firms[0].Access).Get(t.Context(), "/v1/firms/0/report?from_height=3", nil, &report))
	accounts := slices.DeleteFunc(report.Accounts, func(account client.AccountBalances) bool { return account.ID < first })
	expectEqual(t, "accounts", len(accounts), accountCount)
	for index, actual := range accounts {
		expected := client.AccountBalances{ID: first + protocol.AccountID(index), Currency: devnet.Currency}
		if index%3 == 0 {
			expected.OpeningBalance, expected.ClosingBalance = 1, 1
		}
		if index == accountCount-1 {
			expected.ClosingBalance += 2
		}
		if actual != expected {
			t.Fatalf("account is %+v, expected %+v", actual, expected)
		}
	}
}

func TestReportFromGenesisIsEqualWithOpeningBalancesThatAreReadAgain(t *testing.T) {
	f := newFixture(t)
	f.commitPayments(1, 3, nil)
	expected := decodeReply[client.Report](f, f.get("/v1/firms/0/report")).Accounts
	f.server.maxOpeningBalances = 0
	if actual := decodeReply[client.Report](f, f.get("/v1/firms/0/report")).Accounts; !slices.Equal(actual, expected) {
		t.Errorf("accounts are %+v, expected %+v", actual, expected)
	}
}

func TestOpeningBalancesAreCompleteFromShortPages(t *testing.T) {
	f := newFixture(t)
	f.commitPayments(1, 3, nil)
	listAccounts := func(first protocol.AccountID, height uint64, limit int) []query.Account {
		return require.Value(f.ledger.ListAccounts(f.ledger.Head().Registry, first, height, limit)).Accounts
	}
	actual := require.Value(rereadAccounts(listAccounts(0, 1, 10), func(first protocol.AccountID, limit int) ([]query.Account, error) {
		return listAccounts(first, 0, min(limit, 3)), nil
	}))
	if expected := listAccounts(0, 0, 10); len(actual) != 10 || !slices.Equal(actual, expected) {
		t.Errorf("accounts are %+v, expected %+v", actual, expected)
	}
}
