package e2e

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet/cluster"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/testtools/softhsm"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var (
	connectorCores       = flag.String("connector-cores", "0-2", "the cores of the connector in BenchmarkConnector, as for taskset")
	connectorConnections = flag.Int("connector-connections", 256, "the HTTP/2 connections of BenchmarkConnector")
	connectorPercent     = flag.Int("connector-percent", 100, "scales each rate of BenchmarkConnector")
	connectorDuration    = flag.Duration("connector-duration", 20*time.Second, "the duration of each load of BenchmarkConnector")
	exportsSpans         = flag.Bool("connector-spans", false, "the connector of BenchmarkConnector exports spans, and each request has a sampled traceparent")
	usesHSM              = flag.Bool("connector-hsm", false, "the connector of BenchmarkConnector signs with a key in SoftHSM")
	hsmOutage            = flag.Duration("connector-hsm-outage", 0, "with -connector-hsm, removes the token for this time, 5 s after the connector's start")
)

// connectorLoad is an open loop of requests at a constant rate.
type connectorLoad struct {
	name, path, settledMarker             string
	paymentsPerSecond, paymentsPerRequest int
	buildBody                             func() string
}

// BenchmarkConnector offers each load to one connector of a network of four validators, with the default timing.
// It fails unless every payment settles, and the payee's balance agrees.
func BenchmarkConnector(b *testing.B) {
	sample, sampleErr := os.ReadFile(cmp.Or(os.Getenv("DOVETAIL_ISO20022_DIRECTORY"), "../../shared/iso20022") + "/samples/CustomerCreditTransfer_Scenario1_Step1_pacs.008.xml")
	message := strings.ReplaceAll(string(sample), "510000.74", "0.01")
	var messageCount atomic.Int64
	buildPayment := func() string { return buildConnectorPayment(client.NewTransferID().String()) }
	for _, load := range []connectorLoad{
		{"JSON", "/v1/payments", `"status":"settled"`, 20_000, 1, buildPayment},
		{"JSONBatches", "/v1/payment-batches", `"status":"settled"`, 20_000, 100, func() string { return buildConnectorBatch(100) }},
		{"pacs008", "/v1/iso20022", "<TxSts>ACSC<", 4000, 1, func() string {
			return strings.Replace(message, "8a562c67-ca16-48ba-b074-65581be6f011", formatUETR(int(messageCount.Add(1))), 1)
		}},
	} {
		load.paymentsPerSecond = load.paymentsPerSecond * *connectorPercent / 100
		b.Run(load.name, func(b *testing.B) {
			if load.path == "/v1/iso20022" && sampleErr != nil {
				b.Skipf("the ISO 20022 samples are absent: %v", sampleErr)
			}
			load.measure(b)
		})
	}
}

// startMeasuredConnector returns a network in which the connector of firm 0 runs on -connector-cores.
func startMeasuredConnector(b *testing.B) (*network, *cluster.Process) {
	n := &network{shell: newShell(b)}
	n.checkLogsAtEnd()
	n.getFirmDirectory = func(firm protocol.FirmID) string { return devnet.GetFirmDirectory(n.getPath("net"), firm) }
	n.runUp("--validators 4 --connectors")
	table := "type,identifier,currency,account\nrouting_number,011104238,USD,F0-1\nrouting_number,021040078,USD,F1-1\n"
	require.NoError(b, os.WriteFile(devnet.GetRoutingTablePath(n.getPath("net")), []byte(table), 0o644))
	original := n.manifest.Connectors[0]
	require.NoError(b, syscall.Kill(original.PID, syscall.SIGKILL))
	waitForExit(b, original.PID)
	var store *softhsm.Store
	if *usesHSM {
		store = n.createToken()
		original.Command = append(original.Command, "--key", n.addTokenKey(store, protocol.RolePayment))
	}
	if *exportsSpans {
		original.Command = append(original.Command, "--otlp-endpoint", startSpanReceiver(b).url)
	}
	process := n.startProcess("connector", append([]string{"taskset", "--cpu-list", *connectorCores}, original.Command...)...)
	waitUntil(b, func() error {
		_, err := newConnectorCaller(original).sendRequest(http.MethodGet, "/healthz", "")
		return err
	})
	if *usesHSM && *hsmOutage > 0 {
		var outage sync.WaitGroup
		b.Cleanup(outage.Wait)
		outage.Go(func() {
			time.Sleep(5 * time.Second)
			defer store.RemoveTokens()()
			time.Sleep(*hsmOutage)
		})
	}
	return n, process
}

func buildConnectorBatch(count int) string {
	payments := make([]string, count)
	for index := range payments {
		payments[index] = buildConnectorPayment(client.NewTransferID().String())
	}
	return `{"payments": [` + strings.Join(payments, ",") + "]}"
}

func (l connectorLoad) measure(b *testing.B) {
	n, process := startMeasuredConnector(b)
	connections := make([]*loadConnection, *connectorConnections)
	for index := range connections {
		connections[index] = dialLoadConnection(b, newConnectorCaller(n.manifest.Connectors[0]))
	}

	latencies := make([]time.Duration, int(connectorDuration.Seconds())*l.paymentsPerSecond/l.paymentsPerRequest)
	var requests sync.WaitGroup
	var reportFailure sync.Once
	var retryCount atomic.Int64
	var sendRequest func(index int, body string, sendTime time.Time)
	sendRequest = func(index int, body string, sendTime time.Time) {
		connections[index%len(connections)].postRequest(l.path, body, func(response []byte, err error) {
			if err != nil && time.Since(sendTime) < stepTimeout {
				retryCount.Add(1)
				time.AfterFunc(time.Second, func() { sendRequest(index, body, sendTime) })
				return
			}
			defer requests.Done()
			if latencies[index] = time.Since(sendTime); bytes.Count(response, []byte(l.settledMarker)) != l.paymentsPerRequest {
				reportFailure.Do(func() { b.Errorf("request %d has the response %.300s and the error %v", index, response, err) })
			}
		})
	}
	requests.Add(len(latencies))
	startTime := time.Now()
	for firstIndex := range connections {
		go func() {
			for index := firstIndex; index < len(latencies); index += len(connections) {
				sendTime := startTime.Add(*connectorDuration * time.Duration(index) / time.Duration(len(latencies)))
				time.Sleep(time.Until(sendTime))
				sendRequest(index, l.buildBody(), sendTime)
			}
		}()
	}
	requests.Wait()
	elapsed, peakMebibytes := time.Since(startTime), readPeakMebibytes(process.PID())
	process.Stop(stepTimeout)
	paymentCount := len(latencies) * l.paymentsPerRequest
	var account client.Account
	if n.runJSON(&account, "account get F1-1 --devnet net"); int(account.Balance-devnet.InitialBalance) != paymentCount {
		b.Errorf("the payee's balance is %d after %d payments of 1", account.Balance, paymentCount)
	}
	var maxima []int64
	for second := range slices.Chunk(latencies, l.paymentsPerSecond/l.paymentsPerRequest) {
		maxima = append(maxima, slices.Max(second).Milliseconds())
	}
	b.Logf("longest latency of each second, in ms: %v", maxima)
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(l.paymentsPerSecond), "offered/s")
	b.ReportMetric(float64(latencies[len(latencies)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), "p99-ms")
	cpuTime := process.GetState().UserTime() + process.GetState().SystemTime()
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(paymentCount), "cpu-µs/payment")
	b.ReportMetric(cpuTime.Seconds()/elapsed.Seconds(), "cores")
	b.ReportMetric(float64(retryCount.Load()), "retries")
	b.ReportMetric(peakMebibytes, "peak-MiB")
}

func readPeakMebibytes(pid int) float64 {
	_, rest, _ := strings.Cut(string(require.Value(os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)))), "VmHWM:")
	return require.Value(strconv.ParseFloat(strings.Fields(rest)[0], 64)) / 1024
}
