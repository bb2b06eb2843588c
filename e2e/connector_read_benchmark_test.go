package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/connector"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

var (
	readRoundTrip      = flag.Duration("read-round-trip", 20*time.Millisecond, "the round trip between a connector and its validator in BenchmarkConnectorReads")
	readValidatorCount = flag.Int("read-validators", 4, "the validators, and so the firms, of BenchmarkConnectorReads")
	readInvoiceCount   = flag.Int("read-invoices", 0, "the structured remittances, of 0.2 KB each, in a message of BenchmarkConnectorReads")
	readDuration       = flag.Duration("read-duration", 4*time.Second, "the longest duration of each measurement of BenchmarkConnectorReads")
)

// copyWithDelay writes each read of source to destination after delay, and then closes destination.
func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	type segment struct {
		data    []byte
		dueTime time.Time
	}
	segments := make(chan segment, 1<<16)
	go func() {
		defer destination.Close()
		for next := range segments {
			time.Sleep(time.Until(next.dueTime))
			_, _ = destination.Write(next.data) // After a failure, the opposite copy closes source.
		}
	}()
	defer close(segments)
	for buffer := make([]byte, 256<<10); ; {
		count, err := source.Read(buffer)
		if segments <- (segment{bytes.Clone(buffer[:count]), time.Now().Add(delay)}); err != nil {
			return
		}
	}
}

// startDelayProxy returns the URL of a TCP proxy to targetURL that adds roundTrip.
func startDelayProxy(t testing.TB, targetURL string, roundTrip time.Duration) string {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			target, err := net.Dial("tcp", strings.TrimPrefix(targetURL, "http://"))
			if err != nil {
				_ = accepted.Close()
				continue
			}
			go copyWithDelay(target, accepted, roundTrip/2)
			go copyWithDelay(accepted, target, roundTrip/2)
		}
	}()
	return "http://" + listener.Addr().String()
}

// readBenchmark has the connector of one firm, whose only validator is behind a delay.
type readBenchmark struct {
	caller                     *connectorCaller
	connectorPID, validatorPID int
}

func (n *network) restartConnectorWithDelay(firm int) readBenchmark {
	original := n.manifest.Connectors[firm]
	require.NoError(n, syscall.Kill(original.PID, syscall.SIGKILL))
	waitForExit(n, original.PID)
	command := append([]string{"taskset", "--cpu-list", *connectorCores}, original.Command...)
	command[slices.Index(command, "--node")+1] = startDelayProxy(n, n.urls[firm], *readRoundTrip)
	restarted := readBenchmark{newConnectorCaller(original), n.startProcess(fmt.Sprint("connector", firm), command...).PID(), n.manifest.Validators[firm].PID}
	waitUntil(n, func() error {
		_, err := restarted.caller.sendRequest(http.MethodGet, "/readyz", "")
		return err
	})
	return restarted
}

// reportRate reports the rate and the CPU times of the messages that run counts.
func (r readBenchmark) reportRate(b *testing.B, run func() (messageCount int)) {
	startTime, connectorTime, validatorTime := time.Now(), readCPUTime(r.connectorPID), readCPUTime(r.validatorPID)
	messageCount := float64(run())
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(messageCount/time.Since(startTime).Seconds(), "messages/s")
	b.ReportMetric(float64((readCPUTime(r.connectorPID)-connectorTime).Microseconds())/messageCount, "connector-µs/message")
	b.ReportMetric(float64((readCPUTime(r.validatorPID)-validatorTime).Microseconds())/messageCount, "validator-µs/message")
}

// readIncomingMessages returns the messages of one response, and the next cursor.
func (c *connectorCaller) readIncomingMessages(b *testing.B, query string) (messages [][]byte, next string) {
	request := require.Value(http.NewRequest(http.MethodGet, c.url+"/v1/iso20022/incoming?wait_ms=5000&"+query, nil))
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.httpClient.Do(request)
	require.NoError(b, err)
	defer response.Body.Close()
	if next = response.Header.Get(connector.HeaderNextCursor); response.StatusCode != http.StatusOK {
		b.Fatalf("status is %d, expected 200: %.300s", response.StatusCode, require.Value(io.ReadAll(response.Body)))
	}
	_, parameters, err := mime.ParseMediaType(response.Header.Get("Content-Type"))
	if require.NoError(b, err); parameters["boundary"] == "" {
		return [][]byte{require.Value(io.ReadAll(response.Body))}, next
	}
	parts := multipart.NewReader(response.Body, parameters["boundary"])
	for part, err := parts.NextRawPart(); err == nil; part, err = parts.NextRawPart() {
		messages = append(messages, require.Value(io.ReadAll(part)))
	}
	return messages, next
}

// measureConsumer reads the payments in order, one request at a time. It fails unless each arrives once and unchanged.
func (r readBenchmark) measureConsumer(b *testing.B, query string, sentMessages []string) {
	isUnread := make(map[string]bool)
	for _, message := range sentMessages {
		isUnread[message] = true
	}
	r.reportRate(b, func() int {
		for cursor, endTime := "0", time.Now().Add(*readDuration); len(isUnread) > 0 && time.Now().Before(endTime); {
			var messages [][]byte
			messages, cursor = r.caller.readIncomingMessages(b, query+"cursor="+cursor)
			for _, message := range messages {
				if !isUnread[string(message)] {
					b.Fatalf("the message is repeated or was not sent: %s", message)
				}
				delete(isUnread, string(message))
			}
		}
		return len(sentMessages) - len(isUnread)
	})
}

// measureStatusRequests offers one pacs.028 in each request, at a constant rate. It fails unless each gets ACSC or status 503.
func (r readBenchmark) measureStatusRequests(b *testing.B, requestsPerSecond, paymentCount int) {
	connection := dialLoadConnection(b, r.caller)
	latencies, isRefused := make([]time.Duration, int(readDuration.Seconds())*requestsPerSecond), make(map[int]bool)
	var hasFailed atomic.Bool
	r.reportRate(b, func() int {
		var requests sync.WaitGroup
		requests.Add(len(latencies))
		startTime := time.Now()
		for index := range latencies {
			sendTime, number := startTime.Add(time.Second*time.Duration(index)/time.Duration(requestsPerSecond)), index%paymentCount
			time.Sleep(time.Until(sendTime))
			body := buildMessage("pacs.028.001.03", "FIToFIPmtStsReq", "",
				"<TxInf><OrgnlGrpInf><OrgnlMsgId>M%d</OrgnlMsgId><OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf><OrgnlUETR>%s</OrgnlUETR></TxInf>", number, 1)
			connection.postRequest("/v1/iso20022", body, func(response []byte, err error) {
				defer requests.Done()
				if latencies[index] = time.Since(sendTime); bytes.Contains(response, []byte(`"overloaded"`)) {
					isRefused[index] = true
				} else if (!bytes.Contains(response, []byte("<TxSts>ACSC<")) || !bytes.Contains(response, []byte(formatUETR(number)))) && !hasFailed.Swap(true) {
					b.Errorf("payment %d has the response %s and the error %v, expected ACSC", number, response, err)
				}
			})
		}
		requests.Wait()
		return len(latencies) - len(isRefused)
	})
	groups := make(map[bool][]time.Duration)
	for index, latency := range latencies {
		groups[isRefused[index]] = append(groups[isRefused[index]], latency)
	}
	b.ReportMetric(100*float64(len(isRefused))/float64(len(latencies)), "refused-%")
	for isRefusal, group := range groups {
		slices.Sort(group)
		b.ReportMetric(float64(group[len(group)*99/100].Milliseconds()), map[bool]string{false: "answer-p99-ms", true: "refusal-p99-ms"}[isRefusal])
	}
}

// BenchmarkConnectorReads reads settled pacs.008 of 0.9 KB, and their statuses, through connectors on -connector-cores that are -read-round-trip from their validators.
func BenchmarkConnectorReads(b *testing.B) {
	const paymentCount, paymentsPerStep = 20_000, 5000
	const invoice = `<Strd><RfrdDocInf><Tp><CdOrPrtry><Cd>CINV</Cd></CdOrPrtry></Tp><Nb>INV-2027-0001</Nb><RltdDt>2026-12-01</RltdDt></RfrdDocInf>` +
		`<RfrdDocAmt><RmtdAmt Ccy="USD">0.01</RmtdAmt></RfrdDocAmt></Strd>`
	n := &network{shell: newShell(b)}
	n.checkLogsAtEnd()
	n.runUp(fmt.Sprint("--connectors --validators ", *readValidatorCount))
	connection, messages := dialLoadConnection(b, newConnectorCaller(n.manifest.Connectors[0])), make([]string, paymentCount)
	var requests sync.WaitGroup
	for number := range messages {
		// The payee does not answer instant payments, so it settles at once.
		messages[number] = strings.Replace(buildInstantPayment(number), "</RmtInf>", strings.Repeat(invoice, *readInvoiceCount)+"</RmtInf>", 1)
		requests.Add(1)
		connection.postRequest("/v1/iso20022", messages[number], func(response []byte, err error) {
			defer requests.Done()
			if !bytes.Contains(response, []byte("<TxSts>ACSC<")) {
				b.Errorf("payment %d has the response %s and the error %v, expected ACSC", number, response, err)
			}
		})
		if (number+1)%paymentsPerStep == 0 {
			requests.Wait()
		}
	}
	payer, payee := n.restartConnectorWithDelay(0), n.restartConnectorWithDelay(1)
	// A request without work bounds the rate of a consumer that reads one message in each.
	b.Run("Incoming/EmptyRequest", func(b *testing.B) {
		payee.reportRate(b, func() (requestCount int) {
			for endTime := time.Now().Add(*readDuration / 2); time.Now().Before(endTime); requestCount++ {
				require.Value(payee.caller.sendRequest(http.MethodGet, "/healthz", ""))
			}
			return requestCount
		})
	})
	b.Run("Incoming/Single", func(b *testing.B) { payee.measureConsumer(b, "", messages) })
	b.Run("Incoming/Multipart", func(b *testing.B) { payee.measureConsumer(b, "limit=1000&", messages) })
	for _, rate := range []int{4000, 20_000} {
		b.Run(fmt.Sprint("Status/Payer/", rate), func(b *testing.B) { payer.measureStatusRequests(b, rate, paymentCount) })
		b.Run(fmt.Sprint("Status/Payee/", rate), func(b *testing.B) { payee.measureStatusRequests(b, rate, paymentCount) })
	}
}
