package connector

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// journal/bugs/connector-small-findings-of-release-0.5.md and instant-archive-outage-blocks-answer.md say why these have no fix.

func TestMessageWithAnUnknownAgentGetsAFinalStatus(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, message := f.newConnector(0), editMessage(buildCreditTransfer(buildTransaction(1, "5")), "BBBBUS33", "ZZZZUS33")
		payer.requireResponse("/v1/iso20022", message, http.StatusOK, "RC04")
		time.Sleep(10 * time.Second)
		var violation error
		if statuses, _ := payer.listStatuses("/v1/iso20022", message); !strings.HasPrefix(statuses[0], "RJCT") {
			violation = fmt.Errorf("the retry has the status %s, expected RJCT", statuses[0])
		}
		require.ExpectFailure(f, "connector-unknown-agent-stays-pending", violation)
	})
}

func TestTokenDoesNotLearnThatAKeyIsInUse(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const secret = "the-secret-of-the-other-account"
		f.newConnector(0).requireResponse("/v1/payments", buildPayment("used", "F1-1", "1"), http.StatusOK)
		f.writeFile("token", "token other "+secret+" rights=pay accounts=F0-2,F0-3..F0-4\n")
		payer := f.newConnector(0).withToken(secret)
		payer.requireResponse("/v1/payments", editMessage(buildPayment("unused", "F1-1", "1"), "F0-1", "F0-2"), http.StatusOK)
		var violation error
		if status := payer.sendRequest("/v1/payments", editMessage(buildPayment("used", "F1-1", "1"), "F0-1", "F0-2")).Code; status != http.StatusOK {
			violation = fmt.Errorf("the key of another account's payment gets status %d, and an unused one 200", status)
		}
		require.ExpectFailure(f, "connector-token-learns-used-key", violation)
	})
}

func TestRecallOfAnArchivedIDStopsNoRecallDocument(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.sendRecallsAroundAnArchivedID()
		payee, _ := f.newConnectorWithHungArchive(1, formatUETR(1))
		var violation error
		if status := payee.sendRequest("/v1/iso20022/recalls", "").Code; status != http.StatusOK {
			violation = fmt.Errorf("the next recall has status %d, expected 200", status)
		}
		require.ExpectFailure(f, "connector-archived-recall-stops-feed", violation)
	})
}
