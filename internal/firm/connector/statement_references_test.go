package connector

import (
	"net/http"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func listElementTexts(document, name string) (texts []string) {
	for _, match := range regexp.MustCompile("<"+name+">([^<]*)<").FindAllStringSubmatch(document, -1) {
		texts = append(texts, match[1])
	}
	return texts
}

// fundByGovernance funds F0-1 with each of amounts in one proposal.
func (f *fixture) fundByGovernance(amounts ...protocol.Amount) {
	var proposal protocol.Proposal
	for _, amount := range amounts {
		proposal.Actions = append(proposal.Actions, protocol.Action{Type: protocol.ActionFund, Account: protocol.NewAccountID(0, 1), Currency: usd, Amount: amount})
	}
	require.Value(f.newClient(0).Submit(f.Context(), []*protocol.Transaction{nodetest.SignProposal(f.Secrets, proposal)}, nil))
}

func TestConsecutiveStatementsShareNoEntry(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnector(0)
		for _, route := range []string{"camt.053", "camt.052"} {
			target := "/v1/iso20022/" + route + "?account=F0-1"
			payer.requireResponse("/v1/payments", buildPayment(route, "F1-1", "1"), http.StatusOK)
			first := payer.requireResponse(target, "", http.StatusOK, "<Ntry>").Body.String()
			time.Sleep(5 * time.Second)
			second := payer.requireResponse(target+"&from_time="+listElementTexts(first, "ToDtTm")[0], "", http.StatusOK).Body.String()
			if repeated := listElementTexts(second, "AcctSvcrRef"); len(repeated) > 0 {
				f.Errorf("the second %s repeats the entries %q", route, repeated)
			}
		}
	})
}

func TestEntriesOfOneProposalHaveTheirOwnReferences(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.fundByGovernance(5, 7, 9)
		payee := f.newConnector(0)
		statement := payee.requireResponse("/v1/iso20022/camt.053?account=F0-1", "", http.StatusOK).Body.String()
		position := listElementTexts(statement, "ClrSysRef")[0]
		var notified []string
		for cursor := "0"; len(notified) < 3; {
			page := payee.requireResponse("/v1/iso20022/camt.054?limit=1&cursor="+cursor, "", http.StatusOK)
			notified, cursor = append(notified, listElementTexts(page.Body.String(), "AcctSvcrRef")...), page.Header().Get(HeaderNextCursor)
		}
		if expected, stated := []string{position, position + "-2", position + "-3"}, listElementTexts(statement, "AcctSvcrRef"); !slices.Equal(stated, expected) || !slices.Equal(notified, expected) {
			f.Errorf("the statement has the references %q and the notifications %q, expected %q", stated, notified, expected)
		}
	})
}

func TestBalanceBeyondTheSchemaIsRefusedByName(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.fundByGovernance(1e18 + 1)
		f.newConnector(0).requireResponse("/v1/iso20022/camt.053?account=F0-1", "", http.StatusBadRequest, "18 digits")
	})
}
