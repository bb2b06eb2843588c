package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/recall"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/recalls"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func startRecallNetwork(t testing.TB, timing string) *network {
	n := &network{shell: newShell(t)}
	n.checkLogsAtEnd()
	n.getFirmDirectory = func(firm protocol.FirmID) string { return devnet.GetFirmDirectory(n.getPath("net"), firm) }
	n.runUp("--validators 4 --connectors " + timing)
	return n
}

// buildCustomerTransfers returns a pacs.008 from firm 0 to firm 1.
func buildCustomerTransfers(first, count int) string {
	return buildMessage("pacs.008.001.09", "FIToFICstmrCdtTrf", buildSettlementHeader(count), `<CdtTrfTxInf><PmtId><EndToEndId>E%d</EndToEndId><UETR>%s</UETR></PmtId>`+
		`<IntrBkSttlmAmt Ccy="USD">0.01</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>A</Nm></Dbtr><DbtrAgt><FinInstnId><BICFI>DV00US00</BICFI></FinInstnId></DbtrAgt>`+
		`<CdtrAgt><FinInstnId><BICFI>DV01US00</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>B</Nm></Cdtr></CdtTrfTxInf>`, first, count)
}

// buildCaseMessage is buildMessage for a camt.056 or a camt.029 from sender to the other of firms 0 and 1. contentFormat surrounds the transactions.
func buildCaseMessage(name, body string, sender int, contentFormat, transactionFormat string, first, count int) string {
	var transactions strings.Builder
	for number := first; number < first+count; number++ {
		fmt.Fprintf(&transactions, transactionFormat, number, formatUETR(number))
	}
	const agent = "<Agt><FinInstnId><BICFI>DV%02dUS00</BICFI></FinInstnId></Agt>"
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:%s"><%s><Assgnmt><Id>A</Id><Assgnr>`+agent+`</Assgnr><Assgne>`+agent+
		`</Assgne><CreDtTm>2027-01-01T00:00:00Z</CreDtTm></Assgnmt>`+contentFormat+`</%[2]s></Document>`, name, body, sender, 1-sender, transactions.String())
}

func buildRecalls(first, count int) string {
	return buildCaseMessage("camt.056.001.08", "FIToFIPmtCxlReq", 0, "<Undrlyg>%s</Undrlyg>",
		"<TxInf><CxlId>C%d</CxlId><OrgnlUETR>%s</OrgnlUETR><CxlRsnInf><Rsn><Cd>FRAD</Cd></Rsn></CxlRsnInf></TxInf>", first, count)
}

func buildRefusals(first, count int) string {
	return buildCaseMessage("camt.029.001.09", "RsltnOfInvstgtn", 1, "<Sts><Conf>RJCR</Conf></Sts><CxlDtls>%s</CxlDtls>",
		"<TxInfAndSts><CxlStsId>S%d</CxlStsId><OrgnlUETR>%s</OrgnlUETR><CxlStsRsnInf><Rsn><Cd>CUST</Cd></Rsn></CxlStsRsnInf></TxInfAndSts>", first, count)
}

// requireConnectorResponse uses GET if body is empty.
func (n *network) requireConnectorResponse(firm int, path, body, expected string, expectedCount int) []byte {
	n.Helper()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	response, err := newConnectorCaller(n.manifest.Connectors[firm]).sendRequest(method, path, body)
	if count := strings.Count(string(response), expected); err != nil || count != expectedCount {
		n.Fatalf("the response of %s has %.100q %d times, expected %d; error %v: %.600s", path, expected, count, expectedCount, err, response)
	}
	return response
}

func TestRecallsAreRefusedOrAnsweredByAReturn(t *testing.T) {
	t.Parallel()
	n := startRecallNetwork(t, fastTiming)
	const route, nextDocument = "/v1/iso20022", "/v1/iso20022/recalls?wait_ms=30000"
	n.requireConnectorResponse(0, route, buildCustomerTransfers(1, 2), "<TxSts>ACSC<", 2)
	for number := range 2 {
		n.requireConnectorResponse(0, route, buildRecalls(number+1, 1), "<TxSts>ACTC<", 1)
	}
	n.requireConnectorResponse(1, nextDocument, "", buildRecalls(1, 1), 1)
	n.requireConnectorResponse(1, route, buildRefusals(1, 1), "<TxSts>ACTC<", 1)
	n.requireConnectorResponse(0, nextDocument, "", buildRefusals(1, 1), 1)
	n.requireConnectorResponse(1, route, buildReturns(2, 1), "<TxSts>ACSC<", 1)
	n.requireConnectorResponse(0, "/v1/incoming?wait_ms=30000", "", `"return_of":"`+formatUETR(2), 1)
	n.requireConnectorResponse(0, "/v1/recalls", "", `"returned_amount":"0.01"`, 1)

	const answer = "recall answer --firm 0 --type accepted --text 'returned today' --id %s %s"
	id := client.NewTransferID()
	accepted := n.settle(answer, id, formatUETR(2))
	if retried := n.settle(answer, id, formatUETR(2)); retried != accepted || accepted.Status != client.StatusDelivered || accepted.Firm != 1 {
		t.Errorf("the outcomes are %+v and %+v, expected one delivery from firm 1", accepted, retried)
	}
	n.requireFailure("id_conflict", answer+" --devnet net", id, formatUETR(1))
	n.requireFailure("not_found", "recall send --devnet net --firm 2 %s", formatUETR(1))
	n.settle("recall send --firm 0 --reason DUPL %s", formatUETR(1))
	n.requireOutput(`accepted  "returned today"  payment `+formatUETR(2)+", settled, 0.01 USD (1 minor units); returned 0.01 USD", "recall list --devnet net --firm 0")
	n.requireOutput("a message from firm 1 to firm 0", "transfer get --devnet net --firm 1 %s", id)
	n.run("transfer receipt --devnet net --firm 1 --out message.json %s", id)
	n.requireOutput("result      delivered", "verify receipt --devnet net message.json")
	n.requireOutput("moves no money", "verify receipt --devnet net message.json")
	n.requireConnectorResponse(1, "/v1/iso20022/camt.052?account=F1-0", "", "<Ntry>", 3)
	n.run("audit export --devnet net --out ledger.export")
	n.requireOutput("delivered     5", "audit --devnet net --file ledger.export")
}

// BenchmarkRecalls times recalls through each interface of this module, on four validators with 250 ms rounds.
func BenchmarkRecalls(b *testing.B) {
	n := startRecallNetwork(b, "--round-interval 250ms")
	measure := func(name string, count int, run func()) {
		startTime := time.Now()
		run()
		fmt.Printf("%-28s %5d %8d ms\n", name, count, time.Since(startTime).Milliseconds())
	}
	ledger := n.newSigningClient(0, protocol.RolePayment)
	sender := require.Value(recall.NewClient(ledger, n.genesis.Hash(), 0, keys.GetEncryptionDirectory(n.getFirmDirectory(0))))
	first, page := 1, recalls.Page{}
	for _, count := range []int{1, 1, 1, iso20022.MaxTransactions} {
		measure("pacs.008", count, func() {
			n.requireConnectorResponse(0, "/v1/iso20022", buildCustomerTransfers(first, count), "<TxSts>ACSC<", count)
		})
		for _, name := range []string{"camt.056", "its retry"} {
			measure(name, count, func() {
				n.requireConnectorResponse(0, "/v1/iso20022", buildRecalls(first, count), "<TxSts>ACTC<", count)
			})
		}
		measure("GET /v1/recalls", count, func() {
			for readCount := 0; readCount < count; readCount += len(page.Messages) {
				require.NoError(b, json.Unmarshal(n.requireConnectorResponse(1, "/v1/recalls?direction=incoming&wait_ms=9000&cursor="+page.Next.String(), "", `"has_more"`, 1), &page))
			}
		})
		measure("camt.029", count, func() {
			n.requireConnectorResponse(1, "/v1/iso20022", buildRefusals(first, count), "<TxSts>ACTC<", count)
		})
		var content recall.Content
		require.NoError(b, content.OriginalID.UnmarshalText([]byte(formatUETR(first))))
		measure("POST /v1/recalls", 1, func() {
			n.requireConnectorResponse(0, "/v1/recalls", fmt.Sprintf(`{"idempotency_key": "%d", "original_id": "%s"}`, first, content.OriginalID), `"status":"delivered"`, 1)
		})
		measure("Go", 1, func() { require.Value(sender.Send(b.Context(), client.NewTransferID(), content)) })
		measure("recall send", 1, func() { n.run("recall send --devnet net --firm 0 %s", content.OriginalID) })
		require.NoError(b, json.Unmarshal(n.requireConnectorResponse(1, "/v1/recalls?direction=incoming&cursor="+page.Next.String(), "", `"has_more"`, 1), &page))
		first += count
	}
	var output string
	measure("recall list", 2*first+10, func() { output = n.run("recall list --devnet net --firm 0") })
	if count := strings.Count(output, "\n"); count != 2*first+10 || strings.Contains(output, "INVALID") {
		b.Errorf("the list has %d lines, expected %d valid ones", count, 2*first+10)
	}
}
