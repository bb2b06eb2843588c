package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func buildLargeMessage(index int, transactionCount int, extra string) string {
	var text strings.Builder
	fmt.Fprintf(&text, `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr><MsgId>M%d</MsgId><CreDtTm>2027-01-01T00:00:00Z</CreDtTm>`+
		`<NbOfTxs>%d</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>`, index, transactionCount)
	const agent = `<FinInstnId><ClrSysMmbId><MmbId>%s</MmbId></ClrSysMmbId></FinInstnId>`
	for offset := range transactionCount {
		fmt.Fprintf(&text, `<CdtTrfTxInf><PmtId><EndToEndId>E</EndToEndId><TxId>T%d-%d</TxId></PmtId><IntrBkSttlmAmt Ccy="USD">0.01</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>`+
			`<Dbtr><Nm>Corporation A</Nm></Dbtr><DbtrAgt>`+agent+`</DbtrAgt><CdtrAgt>`+agent+`</CdtrAgt><Cdtr><Nm>Corporation B</Nm></Cdtr>`+
			`<RmtInf><Ustrd>Invoice %[1]d-%[2]d</Ustrd></RmtInf>%[5]s</CdtTrfTxInf>`, index, offset, "011104238", "021040078", extra)
	}
	return text.String() + "</FIToFICstmrCdtTrf></Document>"
}

// BenchmarkConnectorMemory offers one connector more than its memory budget covers, on a halted ledger. It fails
// unless the process stays under 1 GiB.
func BenchmarkConnectorMemory(b *testing.B) {
	var attributes strings.Builder
	for index := 0; attributes.Len() < 4_000_000; index++ {
		fmt.Fprintf(&attributes, ` a%x=""`, index)
	}
	for _, load := range []struct {
		name, path   string
		requestCount int
		// interval is the time between two requests.
		interval  time.Duration
		buildBody func(index int) string
	}{
		{"Attributes", "/v1/iso20022", 16, 0, func(index int) string { return buildLargeMessage(index, 1, "<A"+attributes.String()+"/>") }},
		{"Elements", "/v1/iso20022", 64, 0, func(index int) string { return buildLargeMessage(index, 1, strings.Repeat("<A/>", 199_000)) }},
		{"Messages", "/v1/iso20022", 96, 0, func(index int) string { return buildLargeMessage(index, 5000, "") }},
		{"PacedMessages", "/v1/iso20022", 96, 150 * time.Millisecond, func(index int) string { return buildLargeMessage(index, 5000, "") }},
		{"Batches", "/v1/payment-batches", 96, 50 * time.Millisecond, func(int) string { return buildConnectorBatch(10_000) }},
		{"Singles", "/v1/payments", 200_000, 50 * time.Microsecond, func(index int) string { return buildConnectorPayment(fmt.Sprint(index)) }},
		{"StalledUploads", "", 300, 0, func(int) string { return "" }},
	} {
		b.Run(load.name, func(b *testing.B) {
			bodies := make([]string, load.requestCount)
			for index := range bodies {
				bodies[index] = load.buildBody(index)
			}
			n, process := startMeasuredConnector(b)
			callers := make([]*connectorCaller, min(load.requestCount, 96))
			for index := range callers {
				callers[index] = newConnectorCaller(n.manifest.Connectors[0])
			}
			require.Value(callers[0].sendRequest(http.MethodPost, "/v1/payments", buildConnectorPayment("first")))
			n.killValidator(2)
			n.killValidator(3)
			var requests sync.WaitGroup
			var mutex sync.Mutex
			var refusalTimes []time.Duration
			startTime, spaces := time.Now(), bytes.Repeat([]byte(" "), client.MaxRequestBytes-1)
			for index, body := range bodies {
				time.Sleep(time.Until(startTime.Add(time.Duration(index) * load.interval)))
				requests.Go(func() {
					caller, sendTime, response := callers[index%len(callers)], time.Now(), []byte(nil)
					if load.path == "" {
						response = caller.stallUpload(spaces)
					} else {
						response, _ = caller.sendRequest(http.MethodPost, load.path+"?wait_ms=10000", body)
					}
					if bytes.Contains(response, []byte(`"code":"overloaded"`)) {
						mutex.Lock()
						defer mutex.Unlock()
						refusalTimes = append(refusalTimes, time.Since(sendTime))
					}
				})
			}
			requests.Wait()
			peakMebibytes := readPeakMebibytes(process.PID())
			if peakMebibytes >= 1024 {
				b.Errorf("the connector took %.0f MiB, expected under 1024", peakMebibytes)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(peakMebibytes, "peak-MiB")
			b.ReportMetric(float64(len(refusalTimes)), "refusals")
			b.ReportMetric(float64(slices.Max(append(refusalTimes, 0)).Milliseconds()), "max-refusal-ms")
		})
	}
}

// stallUpload sends a body over HTTP/1.1 without its last byte, and returns the start of any response within 5 s.
func (c *connectorCaller) stallUpload(body []byte) []byte {
	socket := require.Value(net.Dial("tcp", strings.TrimPrefix(c.url, "http://")))
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(5 * time.Second))
	header := fmt.Sprintf("POST /v1/iso20022 HTTP/1.1\r\nHost: connector\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", c.token, len(body)+1)
	go func() { _, _ = io.Copy(socket, io.MultiReader(strings.NewReader(header), bytes.NewReader(body))) }()
	response := make([]byte, 4096)
	count, _ := socket.Read(response)
	return response[:count]
}

// BenchmarkConnectorRoutes times the treasury routes on the smallest and the largest input, after 20,000 payments of
// which half were rejected.
func BenchmarkConnectorRoutes(b *testing.B) {
	n, _ := startMeasuredConnector(b)
	caller, payee := newConnectorCaller(n.manifest.Connectors[0]), newConnectorCaller(n.manifest.Connectors[1])
	n.appointAgent(caller)
	require.Value(caller.sendRequest(http.MethodPost, "/v1/payment-batches", buildConnectorBatch(10_000)))
	require.Value(caller.sendRequest(http.MethodPost, "/v1/payment-batches", strings.ReplaceAll(buildConnectorBatch(10_000), "F1-1", "F1-999999")))
	var fundings sync.WaitGroup
	buildFunding := func() string {
		return fmt.Sprintf(`{"idempotency_key": "%s", "kind": "funding", "account": "F0-1", "currency": "USD", "amount": "1"}`, client.NewTransferID())
	}
	for range 1000 {
		fundings.Go(func() { require.Value(caller.sendRequest(http.MethodPost, "/v1/fundings", buildFunding())) })
	}
	fundings.Wait()
	measure := func(name string, send func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				send()
			}
		})
	}
	for _, path := range []string{
		"accounts/F0-1", "accounts?limit=1", "accounts?limit=1000", "outgoing?limit=1", "outgoing?limit=1000", "rejected?limit=1", "rejected?limit=1000",
		"fundings?limit=1", "fundings?limit=1000", "agent-limits", "openapi.json",
	} {
		measure(path, func() { require.Value(caller.sendRequest(http.MethodGet, "/v1/"+path, "")) })
	}
	measure("fund", func() { require.Value(caller.sendRequest(http.MethodPost, "/v1/fundings", buildFunding())) })
	for _, legCount := range []int{2, 64} {
		approveGroup := func() string {
			legs := make([]string, legCount)
			for index := range legs {
				legs[index] = fmt.Sprintf(`{"idempotency_key": "%s", "debit_account": "F%d-2", "credit_account": "F2-2", "currency": "USD", "amount": "1"}`, client.NewTransferID(), index%2)
			}
			group := fmt.Sprintf(`{"expiry_ms": %d, "legs": [%s]`, time.Now().Add(time.Minute).UnixMilli(), strings.Join(legs, ","))
			return fmt.Sprintf(`%s, "approvals": [%s]}`, group, require.Value(payee.sendRequest(http.MethodPost, "/v1/group-approvals", group+"}")))
		}
		measure(fmt.Sprint("approve-", legCount), func() { approveGroup() })
		measure(fmt.Sprint("group-", legCount), func() { require.Value(caller.sendRequest(http.MethodPost, "/v1/groups", approveGroup())) })
	}
}

// appointAgent makes firm 0 the agent for USD, and waits until its running connector lets caller fund.
func (n *network) appointAgent(caller *connectorCaller) {
	line := "token treasury " + caller.token + " rights=pay,read,fund accounts=all\n"
	require.NoError(n, os.WriteFile(n.manifest.Connectors[0].TokenFile, []byte(line), keys.SecretMode))
	key := keys.GetPublicKey(n.readSigner(0, protocol.RolePayment))
	n.govern("agent", fmt.Sprintf("--action 'set_settlement_agent currency=USD firm=0 key=%s max_amount=100 daily_limit=100000000'", key), 0, 1, 2)
	waitUntil(n, func() error {
		_, err := caller.sendRequest(http.MethodPost, "/v1/fundings", `{"idempotency_key": "first", "kind": "funding", "account": "F0-1", "currency": "USD", "amount": "1"}`)
		return err
	})
}
