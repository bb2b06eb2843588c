package api

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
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
