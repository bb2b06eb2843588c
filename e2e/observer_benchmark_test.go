package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var observerRate = flag.Int("observer-rate", 20_000, "transfers a second in BenchmarkObserver")

const (
	observerLoadDuration      = 10 * time.Second
	observerTransfersPerBatch = 100
)

// BenchmarkObserver loads one validator with 250 ms rounds. The lag is the time from its showing a height to the observer's.
func BenchmarkObserver(b *testing.B) {
	for _, mode := range []string{"absent", "following", "paused", "submitting"} {
		b.Run(mode, func(b *testing.B) { runObserverBenchmark(b, mode) })
	}
}

func runObserverBenchmark(b *testing.B, mode string) {
	n := &network{shell: newShell(b)}
	n.getFirmDirectory = func(firm protocol.FirmID) string { return devnet.GetFirmDirectory(n.getPath("net"), firm) }
	n.runUp("--validators 1 --round-interval 250ms --epoch-rounds 1800")
	pids, urls := map[string]int{"validator": n.manifest.Validators[0].PID}, slices.Clone(n.urls)
	if mode != "absent" {
		observer := n.configureObserver("observer", n.urls[0]).startProcess()
		observer.waitUntilReady()
		if mode == "paused" {
			time.AfterFunc(time.Second, func() { observer.Signal(syscall.SIGSTOP) })
		} else {
			pids["observer"], urls = observer.PID(), append(urls, observer.url)
		}
	}
	sender := n.newSigningClient(0, protocol.RolePayment)
	if mode == "submitting" {
		sender = n.newClient(client.Config{URLs: urls[1:], Signer: n.readSigner(0, protocol.RolePayment)})
	}
	ctx, stop := context.WithCancel(b.Context())
	var watchers sync.WaitGroup
	firstHeight, showTimes := n.getStatus(n.urls[0]).Height+2, make([][]time.Time, len(urls))
	for index, url := range urls {
		watchers.Go(func() { showTimes[index] = recordShowTimes(ctx, url, firstHeight) })
	}
	startTimes := make(map[string]time.Duration)
	for name, pid := range pids {
		startTimes[name] = readCPUTime(pid)
	}
	latencies := sendObserverLoad(b, sender)
	for name, pid := range pids {
		b.ReportMetric(float64((readCPUTime(pid)-startTimes[name]).Microseconds())/float64(len(latencies)*observerTransfersPerBatch), name+"-µs/transfer")
	}
	stop()
	watchers.Wait()
	reportPercentiles(b, "wait", latencies)
	if len(urls) > 1 {
		var lags []time.Duration
		for index := range min(len(showTimes[0]), len(showTimes[1])) {
			lags = append(lags, showTimes[1][index].Sub(showTimes[0][index]))
		}
		reportPercentiles(b, "lag", lags)
	}
	b.ReportMetric(0, "ns/op")
}

// recordShowTimes returns when url first showed each height from firstHeight on.
func recordShowTimes(ctx context.Context, url string, firstHeight uint64) (times []time.Time) {
	endpoint := client.Endpoint{URL: url, HTTPClient: client.NewHTTPClient(nil)}
	defer endpoint.HTTPClient.CloseIdleConnections()
	for ctx.Err() == nil {
		if endpoint.Get(ctx, fmt.Sprint("/healthz?min_height=", firstHeight+uint64(len(times))), nil, new(client.Health)) == nil {
			times = append(times, time.Now())
		}
	}
	return times
}

// sendObserverLoad returns the wait of each batch of transfers, all of which must settle.
func sendObserverLoad(b *testing.B, sender *client.Client) []time.Duration {
	interval := time.Second * observerTransfersPerBatch / time.Duration(*observerRate)
	latencies, startTime := make([]time.Duration, observerLoadDuration/interval), time.Now()
	var requests sync.WaitGroup
	for index := range latencies {
		dueTime := startTime.Add(time.Duration(index) * interval)
		time.Sleep(time.Until(dueTime))
		requests.Go(func() {
			transfers := make([]protocol.Transfer, observerTransfersPerBatch)
			for index := range transfers {
				transfers[index] = newTransfer(0, 1, 1)
				transfers[index].Debit += protocol.AccountID(rand.N(devnet.AccountsPerFirm))
				transfers[index].Reference = make([]byte, 450) // gives a transfer of about 500 bytes
			}
			var settledCount atomic.Int32
			_, err := sender.SendAll(newContext(b), transfers, func(_ int, outcome client.Outcome) {
				if outcome.Status == client.StatusSettled {
					settledCount.Add(1)
				}
			})
			if latencies[index] = time.Since(dueTime); err != nil || settledCount.Load() != observerTransfersPerBatch {
				b.Errorf("%d of %d transfers settled: %v", settledCount.Load(), observerTransfersPerBatch, err)
			}
		})
	}
	requests.Wait()
	return latencies
}

func reportPercentiles(b *testing.B, name string, durations []time.Duration) {
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, name+"-p50-ms")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, name+"-p99-ms")
}
