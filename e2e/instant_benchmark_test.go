package e2e

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var (
	instantRate     = flag.Int("instant-rate", 2000, "the payments a second of BenchmarkInstantPayments")
	instantInterval = flag.Duration("instant-round-interval", 250*time.Millisecond, "the round interval of BenchmarkInstantPayments")
)

func buildInstantPayment(number int) string {
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf><GrpHdr><MsgId>M%d</MsgId><CreDtTm>2027-01-01T00:00:00Z</CreDtTm>`+
		`<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf><PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf></GrpHdr>`+
		`<CdtTrfTxInf><PmtId><EndToEndId>E%[1]d</EndToEndId><UETR>%s</UETR></PmtId><IntrBkSttlmAmt Ccy="USD">0.01</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>`+
		`<Dbtr><Nm>Corporation A</Nm></Dbtr><DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct><DbtrAgt><FinInstnId><BICFI>DV00US00</BICFI></FinInstnId></DbtrAgt>`+
		`<CdtrAgt><FinInstnId><BICFI>DV01US00</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>Corporation B</Nm></Cdtr><CdtrAcct><Id><IBAN>FR1420041010050500013M02606</IBAN></Id></CdtrAcct>`+
		`<RmtInf><Ustrd>Invoice %[1]d</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`, number, formatUETR(number))
}

// decideInstantPayment returns the payee's status for 95% of the payments, and the part of a pacs.002 that both firms must get.
func decideInstantPayment(number int) (answer, expected string) {
	switch number % 20 {
	case 0:
		return "", "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AB05<"
	case 10:
		return "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>", "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04<"
	}
	return "<TxSts>ACCP</TxSts>", "<TxSts>ACSC<"
}

func buildInstantAnswer(number int, status string) string {
	return fmt.Sprintf(`<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"><FIToFIPmtStsRpt><GrpHdr><MsgId>A%d</MsgId><CreDtTm>2027-01-01T00:00:00Z</CreDtTm>`+
		`<InstdAgt><FinInstnId><BICFI>DV00US00</BICFI></FinInstnId></InstdAgt></GrpHdr><TxInfAndSts><OrgnlUETR>%s</OrgnlUETR>%s</TxInfAndSts></FIToFIPmtStsRpt></Document>`,
		number, formatUETR(number), status)
}

// startInstantNetwork returns a network whose connector of firm 0 knows that firm 1 answers instant payments.
func startInstantNetwork(t testing.TB, timing string) *network {
	n := &network{shell: newShell(t)}
	n.runUp("--validators 4 --connectors " + timing)
	n.run("firm set-instant-payments --devnet net --firm 1")
	waitUntil(t, func() error {
		// This route reads the current registry.
		_, err := newConnectorCaller(n.manifest.Connectors[0]).sendRequest(http.MethodPost, "/v1/payments", buildConnectorPayment("first"))
		if err == nil {
			_, err = newConnectorCaller(n.manifest.Connectors[0]).sendRequest(http.MethodGet, "/v1/accounts/F0-0", "")
		}
		return err
	})
	return n
}

// readMessages returns the open payments after cursor, from the route of one message or from that of a page.
func (c *connectorCaller) readMessages(ctx context.Context, path, cursor string) (messages []string, next string, _ error) {
	request := require.Value(http.NewRequestWithContext(ctx, http.MethodGet, c.url+path+"?wait_ms=5000&cursor="+cursor, nil))
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if next = response.Header.Get(connector.HeaderNextCursor); err != nil || response.StatusCode == http.StatusNoContent {
		return nil, next, err
	} else if response.StatusCode != http.StatusOK {
		return nil, "", fmt.Errorf("status %d: %.300s", response.StatusCode, body)
	} else if next != "" {
		return []string{string(body)}, next, nil
	}
	var page struct {
		Reservations []struct{ Message string }
		Next         string
	}
	err = json.Unmarshal(body, &page)
	for _, open := range page.Reservations {
		messages = append(messages, open.Message)
	}
	return messages, page.Next, err
}

// BenchmarkInstantPayments offers pacs.008 at a constant rate to one connector, and answers each with a pacs.002 at another. It
// fails unless both firms get each expected status, and the payee's balance agrees.
func BenchmarkInstantPayments(b *testing.B) {
	b.Run("Messages", func(b *testing.B) { measureInstantPayments(b, "/v1/iso20022/instant") })
	b.Run("Pages", func(b *testing.B) { measureInstantPayments(b, "/v1/reservations") })
}

func measureInstantPayments(b *testing.B, payeePath string) {
	n := startInstantNetwork(b, "--round-interval "+instantInterval.String())
	payerProcess, payeeProcess := n.manifest.Connectors[0], n.manifest.Connectors[1]
	payer, payee := dialLoadConnection(b, newConnectorCaller(payerProcess)), dialLoadConnection(b, newConnectorCaller(payeeProcess))
	latencies := make([]time.Duration, int(connectorDuration.Seconds())**instantRate)
	var requests, reader sync.WaitGroup
	var reportFailure sync.Once
	sendMessage := func(connection *loadConnection, number int, body string, onResponse func()) {
		requests.Add(1)
		connection.postRequest("/v1/iso20022", body, func(response []byte, err error) {
			defer requests.Done()
			if _, expected := decideInstantPayment(number); !bytes.Contains(response, []byte(expected)) {
				reportFailure.Do(func() {
					b.Errorf("payment %d has the response %s and the error %v, expected %s", number, response, err, expected)
				})
			}
			onResponse()
		})
	}
	ctx, stopReading := context.WithCancel(b.Context())
	reader.Go(func() {
		numberPattern := regexp.MustCompile(`<MsgId>M([0-9]+)<`)
		for cursor := "0"; ctx.Err() == nil; {
			messages, next, err := payee.caller.readMessages(ctx, payeePath, cursor)
			if cursor = cmp.Or(next, cursor); err != nil && ctx.Err() == nil {
				b.Errorf("read %s: %v", payeePath, err)
				return
			}
			for _, message := range messages {
				number := require.Value(strconv.Atoi(numberPattern.FindStringSubmatch(message)[1]))
				if answer, _ := decideInstantPayment(number); answer != "" {
					sendMessage(payee, number, buildInstantAnswer(number, answer), func() {})
				}
			}
		}
	})
	pids := map[string]int{"payer": payerProcess.PID, "payee": payeeProcess.PID, "validator": n.manifest.Validators[1].PID}
	startTime, cpuTimes := time.Now(), make(map[string]time.Duration)
	for name, pid := range pids {
		cpuTimes[name] = readCPUTime(pid)
	}
	for number := range latencies {
		sendTime := startTime.Add(*connectorDuration * time.Duration(number) / time.Duration(len(latencies)))
		time.Sleep(time.Until(sendTime))
		sendMessage(payer, number, buildInstantPayment(number), func() { latencies[number] = time.Since(sendTime) })
	}
	requests.Wait()
	stopReading()
	reader.Wait()
	for name, pid := range pids {
		b.ReportMetric(float64((readCPUTime(pid)-cpuTimes[name]).Microseconds())/float64(len(latencies)), name+"-µs/payment")
	}
	var answered, ignored []time.Duration
	for number, latency := range latencies {
		if answer, _ := decideInstantPayment(number); answer != "" {
			answered = append(answered, latency)
		} else {
			ignored = append(ignored, latency)
		}
	}
	var account client.Account
	if n.runJSON(&account, "account get F1-0 --devnet net"); int(account.Balance-devnet.InitialBalance) != len(latencies)*9/10 {
		b.Errorf("the payee's balance is %d after %d payments of 1, of which it accepted 90%%", account.Balance, len(latencies))
	}
	slices.Sort(answered)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(answered[len(answered)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(answered[len(answered)*99/100].Milliseconds()), "p99-ms")
	b.ReportMetric(float64(slices.Max(ignored).Milliseconds()), "ignored-max-ms")
	b.ReportMetric(max(readPeakMebibytes(payerProcess.PID), readPeakMebibytes(payeeProcess.PID)), "peak-MiB")
}

func TestIgnoredInstantPaymentIsReleasedWithoutConnectors(t *testing.T) {
	t.Parallel()
	n := startInstantNetwork(t, fastTiming)
	payer, ledger := newConnectorCaller(n.manifest.Connectors[0]), require.Value(client.New(client.Config{URLs: n.urls}))
	defer ledger.Close()
	message := buildInstantPayment(0)
	require.Value(payer.sendRequest(http.MethodPost, "/v1/iso20022?wait_ms=0", message))
	var key protocol.TransferKey
	require.NoError(t, key.ID.UnmarshalText([]byte(formatUETR(0))))
	var reservation *protocol.Transfer
	waitUntil(t, func() (err error) {
		reservation, err = ledger.GetReservation(t.Context(), key)
		return err
	})
	for _, process := range n.manifest.Connectors[:2] {
		require.NoError(t, syscall.Kill(process.PID, syscall.SIGKILL))
		waitForExit(t, process.PID)
	}
	ending := require.Value(ledger.WaitForEnding(t.Context(), key))
	previousTime := require.Value(ledger.GetBlock(t.Context(), ending.Position.Height-1)).Header.Timestamp
	if ending.Status != client.StatusTimedOut || previousTime > reservation.ReserveUntil || ending.Timestamp <= reservation.ReserveUntil {
		t.Errorf("the ending is %s at %d, after a block at %d, expected timed_out in the first block after %d", ending.Status, ending.Timestamp, previousTime, reservation.ReserveUntil)
	}
	n.startProcess("restarted", n.manifest.Connectors[0].Command...)
	var response []byte
	waitUntil(t, func() (err error) {
		response, err = payer.sendRequest(http.MethodPost, "/v1/iso20022", message)
		return err
	})
	if _, expected := decideInstantPayment(0); !bytes.Contains(response, []byte(expected)) {
		t.Errorf("the retry has the response %s, expected %s", response, expected)
	}
}
