package e2e

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet/cluster"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var (
	historyDirectory  = flag.String("history-directory", "", "keeps the generated history for later runs with the same flags")
	syncLoadPerSecond = flag.Int("history-load", 4000, "transfers a second on a generated history")
)

const (
	syncLinkBytesPerSecond = 125_000_000
	syncLoadReferenceBytes = 342 // gives a transaction of 500 bytes
	syncPhaseDuration      = 20 * time.Second
	syncStepTimeout        = 10 * time.Minute
)

// syncBenchmark is two validator processes on a generated history.
type syncBenchmark struct {
	*testing.B
	directory string
	secrets   *devnet.Network
	urls      [2]string
	runCount  int
}

func newSyncBenchmark(b *testing.B) *syncBenchmark {
	s := &syncBenchmark{B: b, directory: cmp.Or(*historyDirectory, b.TempDir())}
	reservation, genesisPath := reserveAddresses(b, 4), filepath.Join(s.directory, "genesis.json")
	defer reservation.Release()
	genesis, err := protocol.ReadGenesis(genesisPath)
	isNew := errors.Is(err, fs.ErrNotExist)
	addresses := slices.Clone(reservation.Addresses)
	if !isNew {
		require.NoError(b, err)
		addresses[0], addresses[1] = genesis.State.Registrations[0].Address, genesis.State.Registrations[1].Address
	}
	s.secrets = generateHistoryNetwork(addresses, protocol.GetLatestVersion())
	if isNew {
		require.NoError(b, errors.Join(s.secrets.WriteGenesis(genesisPath), s.secrets.WriteKeyDirectory(s.getPath(0, "keys"), 0), s.secrets.WriteKeyDirectory(s.getPath(1, "keys"), 1)))
		generateHistory(b, s.secrets, s.getPath(0, "data"), *historyEpochs**historyEpochRounds, *historyTransfers)
	}
	for id := range 2 {
		s.urls[id] = "http://" + addresses[2+id]
		require.NoError(b, os.RemoveAll(s.getPath(id, "config.json")))
		require.NoError(b, node.WriteConfig(s.getPath(id, "config.json"), node.Config{
			GenesisFile: genesisPath, KeyDirectory: s.getPath(id, "keys"), DataDirectory: s.getPath(id, "data"),
			PeerAddress: addresses[id], APIAddress: addresses[2+id], SendBytesPerSecond: syncLinkBytesPerSecond,
		}))
	}
	return s
}

func (s *syncBenchmark) getPath(id int, name string) string {
	return filepath.Join(s.directory, fmt.Sprintf("%d-%s", id, name))
}

func (s *syncBenchmark) startValidator(id int) *cluster.Process {
	s.runCount++
	logPath := s.getPath(id, fmt.Sprint(s.runCount, ".log"))
	require.NoError(s, os.RemoveAll(logPath))
	process := require.Value(cluster.StartProcess([]string{*binary, "node", "run", "--config", s.getPath(id, "config.json")}, logPath))
	s.Cleanup(func() { process.Stop(stepTimeout) })
	return process
}

// reportTimeUntil reports the seconds from startTime until isMet as the metric name.
func (s *syncBenchmark) reportTimeUntil(name string, startTime time.Time, process *cluster.Process, isMet func() bool) {
	for ; !isMet(); time.Sleep(20 * time.Millisecond) {
		if process.GetState() != nil || time.Since(startTime) > syncStepTimeout {
			s.Fatalf("%s is not reached; the log ends with:\n%s", name, process.ReadLogTail(10))
		}
	}
	s.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
}

func (s *syncBenchmark) reportTimeUntilLogged(name string, startTime time.Time, process *cluster.Process, message string) {
	s.reportTimeUntil(name, startTime, process, func() bool { return strings.Contains(process.ReadLogTail(20), message) })
}

func (s *syncBenchmark) isVoting(id int) bool {
	var diagnosis client.Diagnosis
	endpoint := client.Endpoint{URL: s.urls[id], HTTPClient: http.DefaultClient}
	return endpoint.Get(s.Context(), "/v1/diagnosis", nil, &diagnosis) == nil && diagnosis.State == "voting"
}

// startLoad sends transfers to validator 0 until the result is called. That reports their p99 latency as name.
func (s *syncBenchmark) startLoad(name string) (stop func()) {
	const ticksPerSecond = 200
	payer := require.Value(client.New(client.Config{URLs: s.urls[:1], Network: s.secrets.Genesis.Hash(), Signer: s.secrets.Firms[0].Payment}))
	ctx, cancel := context.WithCancel(s.Context())
	var senders sync.WaitGroup
	var mutex sync.Mutex
	var latencies []time.Duration
	senders.Go(func() {
		source := rand.NewChaCha8([32]byte(protocol.Network{}.Digest("seed", []byte(time.Now().String()))))
		for due := time.Now(); ctx.Err() == nil; due = due.Add(time.Second / ticksPerSecond) {
			time.Sleep(time.Until(due))
			for range *syncLoadPerSecond / ticksPerSecond {
				transfer := newRandomTransfer(source, 0)
				transfer.Reference = make([]byte, syncLoadReferenceBytes)
				senders.Go(func() {
					if outcome, err := payer.Send(s.Context(), transfer); err != nil || outcome.Status != client.StatusSettled {
						s.Errorf("outcome is %+v with error %v, expected settled", outcome, err)
					}
					mutex.Lock()
					defer mutex.Unlock()
					latencies = append(latencies, time.Since(due))
				})
			}
		}
	})
	return func() {
		cancel()
		senders.Wait()
		payer.Close()
		slices.Sort(latencies)
		s.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), name+"-p99-ms")
	}
}

// BenchmarkIndexRebuild times a start, and a start without the index. Run it with -benchtime 1x.
func BenchmarkIndexRebuild(b *testing.B) {
	s := newSyncBenchmark(b)
	source := s.startValidator(0)
	s.reportTimeUntilLogged("start", time.Now(), source, "validator started")
	source.Stop(stepTimeout)
	require.NoError(b, os.RemoveAll(filepath.Join(s.getPath(0, "data"), "index")))
	source = s.startValidator(0)
	startTime := time.Now()
	s.reportTimeUntilLogged("rebuild", startTime, source, "validator started")
	s.reportTimeUntil("rebuild-to-voting", startTime, source, func() bool { return s.isVoting(0) })
}

// BenchmarkCheckpointSync times the sync of an empty disk under load from one peer that sends 1 Gbit/s. Run it with -benchtime 1x.
func BenchmarkCheckpointSync(b *testing.B) {
	s := newSyncBenchmark(b)
	s.reportTimeUntil("start-to-voting", time.Now(), s.startValidator(0), func() bool { return s.isVoting(0) })
	// The warm-up fills the blocks above the checkpoint, which the sync executes.
	parameters := &s.secrets.Genesis.Parameters
	warmUpDuration := 2 * time.Duration(parameters.GetCheckpointInterval()*uint64(parameters.RoundIntervalMillis)) * time.Millisecond
	for index, duration := range []time.Duration{max(warmUpDuration-syncPhaseDuration, syncPhaseDuration), syncPhaseDuration} {
		stopLoad := s.startLoad([]string{"warm-up", "before"}[index])
		time.Sleep(duration)
		stopLoad()
	}
	require.NoError(b, os.RemoveAll(s.getPath(1, "data")))
	stopLoad, joiner := s.startLoad("sync"), s.startValidator(1)
	startTime := time.Now()
	s.reportTimeUntilLogged("empty-to-imported", startTime, joiner, "checkpoint download finished")
	s.reportTimeUntil("empty-to-voting", startTime, joiner, func() bool { return s.isVoting(1) })
	stopLoad()
	stopLoad = s.startLoad("backfill")
	time.Sleep(syncPhaseDuration)
	stopLoad()
	joiner.Stop(stepTimeout)
	stopLoad = s.startLoad("after")
	time.Sleep(syncPhaseDuration)
	stopLoad()
}

// BenchmarkHistoryGeneration only fills -history-directory.
func BenchmarkHistoryGeneration(b *testing.B) { newSyncBenchmark(b) }
