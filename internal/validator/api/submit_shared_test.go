package api

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestSharedSignatureGivesEachTransferItsOwnOutcome(t *testing.T) {
	f := newFixture(t)
	settled := f.newTransfer(1)
	f.commitBlock(f.sign(farExpiry, settled))
	conflicting, unknown, foreign := settled, f.newTransfer(1), f.newTransfer(1)
	conflicting.Amount, unknown.Credit, foreign.Debit = 2, protocol.NewAccountID(900, 1), protocol.NewAccountID(2, 1)
	ledger, results := f.newClient(), make(chan []client.Outcome)
	send := func(transfers ...protocol.Transfer) (descriptions []string) {
		go func() { results <- require.Value(ledger.SendAll(t.Context(), transfers, nil)) }()
		f.commitBlock(f.takeQueue(1)...)
		for _, outcome := range <-results {
			descriptions = append(descriptions, fmt.Sprint(outcome.Status, outcome.Code, outcome.Position.Height))
		}
		return descriptions
	}
	expectEqual(t, "outcomes", fmt.Sprint(send(settled, conflicting, unknown, f.newTransfer(1), foreign)),
		"[settled1 refusedid_conflict0 refusedunknown_credit_account0 settled2 refusedunauthorized_account0]")
	// The refusal has not used up the ID.
	unknown.Credit = settled.Credit
	expectEqual(t, "outcome of the corrected transfer", fmt.Sprint(send(unknown)), "[settled3]")
}

func TestNewTransferBehindAPendingOneIsNotPendingWithoutCapacity(t *testing.T) {
	f := newFixture(t)
	pending := f.newTransfer(1)
	f.post("", f.sign(farExpiry, pending))
	f.backend.update(func() { f.backend.capacityErr = errors.New("full") })
	f.expectProblem(f.post("", f.sign(farExpiry, pending, f.newTransfer(1))), client.CodeOverloaded)
}

func TestCertifyRejectionsGivesAnUnknownAccountAPosition(t *testing.T) {
	f := newFixture(t)
	unknown, results := f.newTransfer(1), make(chan []client.Outcome)
	unknown.Credit = protocol.NewAccountID(900, 1)
	ledger := require.Value(client.New(client.Config{
		URLs: []string{f.operator.URL}, HTTPClient: f.operator.HTTPClient, Network: f.network, Signer: f.secrets.Firms[0].Payment,
		Expiry: 100 * 365 * 24 * time.Hour, CertifyRejections: true,
	}))
	go func() { results <- require.Value(ledger.SendAll(t.Context(), []protocol.Transfer{unknown}, nil)) }()
	f.commitBlock(f.takeQueue(1)...)
	expectEqual(t, "result", (<-results)[0].Result, protocol.ResultUnknownCreditAccount)
}
