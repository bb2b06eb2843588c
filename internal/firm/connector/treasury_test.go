package connector

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestTreasuryReadsBalancesAndPayments(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer := f.newConnectorWith(f.buildClientConfig(0, 0), func(config *Config) { config.LowBalances = []string{"F0-1=USD:5.50"} })
		payer.requireResponse("/v1/payments", buildPayment("small", "F1-1", "12.50"), http.StatusOK)
		payer.requireResponse("/v1/payments", strings.Replace(buildPayment("large", "F1-1", "2000000"), "4711", "4712", 1), http.StatusUnprocessableEntity)
		payer.requireResponse("/v1/accounts/F0-1", "", http.StatusOK, `"balance":"999987.50"`, `"available":"999987.50"`)
		payer.requireResponse("/v1/accounts/F0-999999", "", http.StatusNotFound)
		payer.requireResponse("/v1/accounts/F1-1", "", http.StatusBadRequest, "firm 0")
		payer.requireResponse("/v1/accounts?limit=2", "", http.StatusOK, `"F0-0"`, `"999987.50"`, `"next":"2","has_more":true`)
		if outgoing := decodeJSON[IncomingPage](payer.requireResponse("/v1/outgoing", "", http.StatusOK)).Payments; len(outgoing) != 1 || outgoing[0].Remittance != "Invoice 4711" {
			f.Errorf("the outgoing payments are %+v, expected the settled one", outgoing)
		}
		rejected := decodeJSON[RejectedPage](payer.requireResponse("/v1/rejected", "", http.StatusOK))
		if list := rejected.Payments; len(list) != 1 || list[0].Remittance != "Invoice 4712" || list[0].Result != protocol.ResultInsufficientFunds {
			f.Errorf("the rejected payments are %+v, expected the large one", list)
		}
		payer.requireResponse("/v1/rejected?cursor="+rejected.Next.String(), "", http.StatusOK, `"payments":[]`)
		payer.readBalances(f.Context())
		payer.requireResponse("/metrics", "", http.StatusOK, `balance{account="F0-1",currency="USD"} 999987.5`, `low_balance_threshold{account="F0-1",currency="USD"} 5.5`)
		f.Kill(0)
		payer.readBalances(f.Context())
		if metrics := payer.sendRequest("/metrics", "").Body.String(); strings.Contains(metrics, "dovetail_connector_balance{") {
			f.Errorf("without a validator the metrics have a balance:\n%s", metrics)
		}
	})
}

func TestAgentFundsOnceAndSeesItsLimit(t *testing.T) {
	runFixture(t, func(f *fixture) {
		agent := &protocol.SettlementAgent{Currency: usd, Firm: 0, PublicKey: keys.GetPublicKey(f.Secrets.Firms[0].Payment), MaxAmount: 10000, DailyLimit: 15000}
		proposal := nodetest.SignProposal(f.Secrets, protocol.Proposal{Actions: []protocol.Action{{Type: protocol.ActionSetSettlementAgent, Agent: agent}}})
		require.Value(f.newClient(0).Submit(f.Context(), []*protocol.Transaction{proposal}, nil))
		buildFunding := func(key, kind, amount string) string {
			return fmt.Sprintf(`{"idempotency_key": %q, "kind": %q, "account": "F1-1", "currency": "USD", "amount": %q, "public_reference": "wire 7731"}`, key, kind, amount)
		}
		f.newConnector(0).requireResponse("/v1/fundings", buildFunding("a", "funding", "100"), http.StatusForbidden, "right fund")
		f.writeFile("token", "token agent "+testToken+" rights=fund,read accounts=all\n")
		funder := f.newConnector(0)
		first := funder.requireResponse("/v1/fundings", buildFunding("a", "funding", "100"), http.StatusOK).Body.String()
		f.newConnector(0).requireResponse("/v1/fundings", buildFunding("a", "funding", "100.00"), http.StatusOK, first)
		funder.requireResponse("/v1/fundings", buildFunding("a", "defunding", "100"), http.StatusConflict)
		funder.requireResponse("/v1/fundings", buildFunding("b", "funding", "51"), http.StatusUnprocessableEntity, "agent_limit_exceeded")
		funder.requireResponse("/v1/fundings", buildFunding("c", "defunding", "30"), http.StatusOK)
		funder.requireResponse("/v1/fundings", buildFunding("d", "plain", "30"), http.StatusBadRequest, "kind")
		funder.requireResponse("/v1/agent-limits", "", http.StatusOK, `"daily_limit":"150.00","funded_today":"100.00","defunded_today":"30.00"`)
		if received := f.getReceivedAmount(1, 1); received != 7000 {
			f.Errorf("the account received %d, expected 7000", received)
		}
		f.newConnector(1).requireResponse("/v1/fundings", "", http.StatusOK, `"kind":"defunding","account":"F1-1","currency":"USD","amount":"30.00","agent_firm":0`, "wire 7731")
		for _, target := range []string{"/v1/iso20022/camt.053?account=F1-1", "/v1/iso20022/camt.054"} {
			f.newConnector(1).requireResponse(target, "", http.StatusOK, "<Ustrd>wire 7731<", "<UETR>"+funder.ids.DeriveTransferID("a").String()+"<")
		}
	})
}

func buildGroup(key, secondAmount string, expiry time.Time, approvals ...string) string {
	return fmt.Sprintf(`{"expiry_ms": %d, "approvals": [%s], "legs": [
		{"idempotency_key": %q, "debit_account": "F0-1", "credit_account": "F1-1", "currency": "USD", "amount": "11"},
		{"idempotency_key": %[3]q, "debit_account": "F1-2", "credit_account": "F0-2", "currency": "USD", "amount": %q}]}`, expiry.UnixMilli(), strings.Join(approvals, ","), key, secondAmount)
}

func TestGroupSettlesWholeAndOnce(t *testing.T) {
	require.KeepInShortMode(t)
	runFixture(t, func(f *fixture) {
		sender, approver, expiry := f.newConnector(0), f.newConnector(1), time.Now().Add(time.Minute)
		approve := func(key, amount string) string {
			return approver.requireResponse("/v1/group-approvals", buildGroup(key, amount, expiry), http.StatusOK).Body.String()
		}
		approval := approve("deal", "10")
		sender.requireResponse("/v1/groups", buildGroup("deal", "10", expiry), http.StatusBadRequest, "approvals of firms [0]")
		sender.requireResponse("/v1/groups", buildGroup("deal", "12", expiry, approval), http.StatusServiceUnavailable, "invalid_signature")
		sender.requireResponse("/v1/groups?wait_ms=0", buildGroup("deal", "10", expiry, approval), http.StatusServiceUnavailable, "pending")
		first := sender.requireResponse("/v1/groups", buildGroup("deal", "10", expiry, approval), http.StatusOK).Body.String()
		f.newConnector(0).requireResponse("/v1/groups", buildGroup("deal", "10", expiry, approval), http.StatusOK, first)
		sender.requireResponse("/v1/groups", buildGroup("deal", "12", expiry, approve("deal", "12")), http.StatusConflict)
		sender.requireResponse("/v1/groups", buildGroup("large", "2000000", expiry, approve("large", "2000000")), http.StatusUnprocessableEntity, "group_rejected", "insufficient_funds")
		approver.requireResponse("/v1/payments/deal", "", http.StatusOK, `"settled"`)
		approver.requireResponse("/v1/group-approvals", buildGroup("late", "10", expiry.Add(maxGroupLifetime)), http.StatusBadRequest, "expiry_ms")
		f.newConnector(2).requireResponse("/v1/group-approvals", buildGroup("other", "10", expiry), http.StatusBadRequest, "no leg debits firm 2")
		expiry = time.Now().Add(-5 * time.Second)
		sender.requireResponse("/v1/groups", buildGroup("old", "10", expiry, approve("old", "10")), http.StatusUnprocessableEntity, "group_expired")
		if first, second := f.getReceivedAmount(1, 1), f.getReceivedAmount(0, 2); first != 1100 || second != 1000 {
			f.Errorf("the payees received %d and %d, expected 1100 and 1000", first, second)
		}
	})
}
