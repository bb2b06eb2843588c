// Package lab runs a scenario's share of one host: its validators, its clients and its faults.
// docs/lab.md describes the commands and the report.
package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/cluster"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/load"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/metrics"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/plan"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

const (
	// DefaultBasePort keeps the ports of the largest scenario below 16384.
	DefaultBasePort = 10000
	// The first block is due within startupTimeout, plus startupTimePerValidator on this host.
	startupTimeout          = 60 * time.Second
	startupTimePerValidator = 200 * time.Millisecond
	// readyHeight is past the rounds in which a first start may only time out.
	readyHeight = 3
	// signingLead lets the first transactions be signed before they are due.
	signingLead  = 300 * time.Millisecond
	auditTimeout = 60 * time.Second
	// MaxAuditOverrun is the longest time for which a process that shares a run audits after Options.Drain.
	MaxAuditOverrun = 15 * time.Second
	// backupLookupDelay keeps the lookups for other hosts from delaying the load's last transfers.
	backupLookupDelay = 3 * time.Second
	progressInterval  = 10 * time.Second
)

// Options configure one lab process.
type Options struct {
	// Topology without Hosts selects a free loopback address, so that several labs can share a machine.
	Topology  plan.Topology
	HostIndex int
	// StartTime is the start of the warm-up. Only a single process that runs both validators and load may
	// leave it zero; it then starts once every validator shows certified blocks.
	StartTime time.Time
	// Drain is how long processes that share a run keep their validators up after the load and the faults.
	Drain time.Duration

	// With only one of RunsValidators and RunsLoad, faults come from outside, and DataDirectory stays.
	RunsValidators, RunsLoad bool
	DataDirectory            string
	HistoryDirectory         string
	// LogDirectory is empty to discard the logs.
	LogDirectory       string
	LogLevel           slog.Level
	ProfiledValidators []int
	// MetricPrefixes selects the series that are sampled into LogDirectory, at SampledValidators. Without
	// those, each host samples its first validator.
	MetricPrefixes      []string
	SampledValidators   []int
	MaxProcs            int
	PrioritizesGateways bool
	// PreviousRelease is the lab program from which the scenario's upgrade starts. The default is this one.
	PreviousRelease string
	Load            load.Options
	// Progress receives a line for each stage.
	Progress io.Writer
}

func (o *Options) hasExternalFaults() bool { return o.RunsValidators != o.RunsLoad }

func (o *Options) validate(s *scenario.Scenario) error {
	hostCount := max(len(o.Topology.Hosts), 1)
	switch {
	case o.HostIndex < 0 || o.HostIndex >= hostCount:
		return fmt.Errorf("--host-index is %d, expected 0 to %d", o.HostIndex, hostCount-1)
	case (hostCount > 1 || o.hasExternalFaults()) && (o.StartTime.IsZero() || len(o.Topology.Hosts) == 0):
		return errors.New("processes that share a run need --hosts and --start-time")
	case o.hasExternalFaults() && len(s.Faults) > 0:
		return errors.New("the scenario has faults, which only the command 'run' applies")
	case o.hasExternalFaults() && s.Load.Client == scenario.ClientConnector:
		return errors.New("the scenario has connectors, which only the command 'run' starts")
	case !o.hasExternalFaults() && !o.StartTime.IsZero() && time.Now().After(o.StartTime):
		return fmt.Errorf("--start-time %s has passed", o.StartTime.Format(time.RFC3339))
	case s.Upgrade != nil && (hostCount > 1 || o.hasExternalFaults()):
		return errors.New("the scenario has an upgrade, which needs the command 'run' on one host")
	case s.Upgrade == nil && o.PreviousRelease != "":
		return errors.New("--previous-release needs a scenario with an upgrade")
	case s.Upgrade != nil && len(s.Upgrade.LeftBehindFirms) > 0 && o.PreviousRelease == "":
		return errors.New("upgrade.left_behind_firms needs --previous-release; scripts/check-rolling-upgrade builds both releases")
	case o.Drain < 0 || o.Drain > checker.DrainLimit:
		return fmt.Errorf("--drain is %s, expected at most %s", o.Drain, checker.DrainLimit)
	case len(o.ProfiledValidators) > 0 && o.LogDirectory == "":
		return errors.New("--profile needs --log-directory")
	case len(o.MetricPrefixes) > 0 && o.LogDirectory == "":
		return errors.New("--sample-metrics needs --log-directory")
	case len(o.SampledValidators) > 0 && len(o.MetricPrefixes) == 0:
		return errors.New("--sample-validators needs --sample-metrics")
	}
	for _, validator := range slices.Concat(o.ProfiledValidators, o.SampledValidators) {
		if validator < 0 || validator >= s.Validators.Count {
			return fmt.Errorf("--profile or --sample-validators names validator %d, expected 0 to %d", validator, s.Validators.Count-1)
		}
	}
	return nil
}

type run struct {
	Options
	plan     *plan.Plan
	recorder *history.Recorder
	cluster  *cluster.Cluster // nil without RunsValidators
	driver   *load.Driver
	clock    history.Clock
}

// Run runs this process's part of s, and returns the path of the history that it wrote.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (historyPath string, err error) {
	if err := options.validate(s); err != nil {
		return "", err
	}
	r := &run{Options: options, recorder: new(history.Recorder)}
	if r.RunsValidators {
		if err := r.prepareDataDirectory(s); err != nil {
			return "", err
		}
	}
	if len(r.Topology.Hosts) == 0 {
		claim, err := r.claimLoopbackAddress()
		if err != nil {
			return "", err
		}
		defer claim.Close()
	}
	if r.plan, err = plan.New(s, r.Topology); err != nil {
		return "", err
	}
	r.driver = load.NewDriver(r.plan, r.HostIndex, r.Load, r.recorder)
	if r.RunsValidators && r.RunsLoad {
		var remove func() error
		if r.DataDirectory, remove, err = cluster.CreateTemporaryDirectory(r.DataDirectory); err != nil {
			return "", err
		}
		defer func() { err = errors.Join(err, remove()) }()
	}
	stopValidators, err := r.startValidators(ctx)
	if err != nil {
		return "", err
	}
	defer stopValidators()
	stopConnectors, err := r.driver.StartConnectors(ctx, filepath.Join(r.DataDirectory, "connectors"))
	defer stopConnectors()
	if err != nil {
		return "", err
	}
	if r.StartTime.IsZero() {
		r.StartTime = time.Now().Add(signingLead).Truncate(time.Millisecond)
	}
	if historyPath, err = r.openHistory(); err != nil {
		return "", err
	}
	r.execute(ctx)
	stopValidators()
	return historyPath, errors.Join(r.recorder.Close(), ctx.Err())
}

func (r *run) logf(format string, arguments ...any) {
	if r.Progress != nil {
		fmt.Fprintf(r.Progress, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
	}
}

func (r *run) isFirstStart() bool { return r.StartTime.IsZero() || time.Now().Before(r.StartTime) }

func (r *run) prepareDataDirectory(s *scenario.Scenario) (err error) {
	if r.DataDirectory, err = filepath.Abs(r.DataDirectory); err != nil {
		return err
	}
	if err := os.MkdirAll(r.DataDirectory, 0o700); err != nil || !r.isFirstStart() {
		return err
	}
	return cluster.CheckResources(s, max(len(r.Topology.Hosts), 1), r.DataDirectory)
}

// claimLoopbackAddress holds the port below the base port of a random address in 127.0.0.0/8.
func (r *run) claimLoopbackAddress() (claim net.Listener, err error) {
	for range 16 {
		host := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256))
		if claim, err = net.Listen("tcp", r.Topology.FormatAddress(host, -1)); err == nil {
			r.Topology.Hosts = []string{host}
			return claim, nil
		}
	}
	return nil, fmt.Errorf("claim a loopback address: %w", err)
}

// startValidators waits for certified blocks unless StartTime is set. Its result may be called several times.
func (r *run) startValidators(ctx context.Context) (stop func(), err error) {
	if !r.RunsValidators {
		return func() {}, nil
	}
	if r.HostIndex == 0 {
		if err := verify.CheckGenesis(r.plan.Genesis); err != nil {
			return nil, fmt.Errorf("generated genesis: %w", err)
		}
	}
	if r.LogDirectory == "" {
		r.LogDirectory = filepath.Join(r.DataDirectory, "logs")
	}
	r.logf("starting %d of %d validators; the first API is %s", len(r.plan.ListValidators(r.HostIndex)), len(r.plan.Layout.Validators), r.plan.GetAPIURL(r.plan.ListValidators(r.HostIndex)[0]))
	r.cluster, err = cluster.Start(cluster.Config{
		Plan: r.plan, HostIndex: r.HostIndex, Recorder: r.recorder, Directory: r.DataDirectory, IsFirstStart: r.isFirstStart(), HasExternalFaults: r.hasExternalFaults(),
		LogDirectory: r.LogDirectory, LogLevel: r.LogLevel, ProfiledValidators: r.ProfiledValidators, MaxProcs: r.MaxProcs, PrioritizesGateways: r.PrioritizesGateways,
		PreviousExecutable: r.PreviousRelease,
	})
	if err != nil {
		return nil, err
	}
	if r.StartTime.IsZero() {
		if err := r.waitUntilCertifying(ctx); err != nil {
			r.cluster.Close()
			return nil, err
		}
	}
	return sync.OnceFunc(r.cluster.Close), nil
}

func (r *run) waitUntilCertifying(ctx context.Context) error {
	validators := &r.plan.Scenario.Validators
	timeout := startupTimeout + time.Duration(validators.Count)*startupTimePerValidator + 4*readyHeight*validators.RoundInterval.Duration()
	for deadline := time.Now().Add(timeout); ; {
		readyCount, total := r.driver.CountReadyValidators(ctx, readyHeight)
		if readyCount == total {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("only %d of %d validators showed height %d within %s; --log-directory keeps their logs", readyCount, total, readyHeight, timeout)
		}
		select {
		case <-time.After(100*time.Millisecond + time.Duration(total)*time.Millisecond):
		case err := <-r.cluster.Failed():
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// openHistory starts this process's file. A restarted load first reads what its host has finished.
func (r *run) openHistory() (string, error) {
	encoded, err := json.Marshal(r.plan.Scenario)
	if err != nil {
		return "", err
	}
	if r.RunsLoad && !r.RunsValidators {
		paths, _ := filepath.Glob(filepath.Join(r.HistoryDirectory, fmt.Sprintf("host-%d-*%s", r.HostIndex, history.FileSuffix)))
		for _, path := range paths {
			checkHeader := func(header *history.Header) error {
				if header.Network != r.plan.Network || !header.StartTime.Equal(r.StartTime) {
					return errors.New("belongs to another run")
				}
				return nil
			}
			if err := history.ReadFile(path, checkHeader, r.driver.Resume); err != nil {
				return "", err
			}
		}
	}
	return r.recorder.Open(r.HistoryDirectory, history.Header{Scenario: encoded, Topology: r.Topology, HostIndex: r.HostIndex, Network: r.plan.Network, StartTime: r.StartTime})
}

// execute runs from the warm-up to the audit. Whatever goes wrong in it is part of the history.
func (r *run) execute(parent context.Context) {
	r.clock = history.NewClock(r.StartTime)
	ctx, cancel := context.WithCancel(parent)
	var background sync.WaitGroup
	defer r.driver.Wait()
	defer background.Wait()
	defer cancel()
	// A process that shares the run cannot ask the others whether they are done, so all stop at one time.
	isShared, end := len(r.plan.Hosts) > 1 || r.hasExternalFaults(), r.plan.Schedule.End
	drainEnd, stopTime := end+checker.DrainLimit, end+r.Drain
	if isShared {
		drainEnd = stopTime
	}
	if r.RunsValidators {
		r.cluster.SetClock(r.clock)
		background.Go(func() { r.cluster.MeasureUsage(ctx) })
		background.Go(func() { r.cluster.RecordSamples(ctx) })
		for _, validator := range r.listSampledValidators() {
			background.Go(func() { r.sampleMetrics(ctx, validator) })
		}
	}
	if !r.RunsLoad {
		r.clock.SleepUntil(ctx, stopTime+MaxAuditOverrun)
		return
	}
	r.logf("the warm-up starts at %s; the load and the faults end %s later", r.StartTime.Format(time.TimeOnly), end)
	r.clock.SleepUntil(ctx, -signingLead)
	r.driver.Start(ctx, r.StartTime)
	background.Go(func() { r.logProgress(ctx) })

	drainContext, cancelDrain := context.WithDeadline(ctx, r.clock.GetTime(drainEnd))
	defer cancelDrain()
	r.applyFaults(drainContext)
	r.clock.SleepUntil(ctx, end)
	if len(r.plan.Hosts) > 1 && r.RunsValidators {
		background.Go(func() {
			if history.Sleep(ctx, min(backupLookupDelay, r.Drain/2)) {
				r.driver.RecordOtherHostsPositions(ctx)
			}
		})
	}
	r.driver.Drain(drainContext)
	auditEnd := r.clock.GetElapsed() + auditTimeout
	if isShared {
		auditEnd = min(auditEnd, stopTime+MaxAuditOverrun)
	}
	auditContext, cancelAudit := context.WithDeadline(ctx, r.clock.GetTime(auditEnd))
	defer cancelAudit()
	r.logf("auditing")
	r.driver.Audit(auditContext)
	r.recorder.Record(func(chunk *history.Chunk) { chunk.IsComplete = ctx.Err() == nil })
	// Other hosts may still need this one's votes, or the later blocks that it stores.
	if isShared && r.RunsValidators || !r.driver.StoresEveryBlock() {
		r.clock.SleepUntil(ctx, stopTime)
	}
}

func (r *run) listSampledValidators() []int {
	local := r.plan.ListValidators(r.HostIndex)
	switch {
	case len(r.MetricPrefixes) == 0:
		return nil
	case len(r.SampledValidators) == 0:
		return local[:1]
	}
	return slices.DeleteFunc(local, func(validator int) bool { return !slices.Contains(r.SampledValidators, validator) })
}

func (r *run) sampleMetrics(ctx context.Context, validator int) {
	endpoint := &client.Endpoint{URL: r.plan.GetAPIURL(validator), HTTPClient: client.NewHTTPClient(nil)}
	defer endpoint.HTTPClient.CloseIdleConnections()
	sampler := metrics.Sampler{Endpoint: endpoint, Prefixes: r.MetricPrefixes, Clock: r.clock, Warmup: r.plan.Scenario.Warmup.Duration()}
	if err := sampler.WriteFile(ctx, filepath.Join(r.LogDirectory, fmt.Sprintf("validator-%d-metrics.csv.gz", validator))); err != nil {
		r.recorder.RecordFailure("sample the metrics of validator %d: %v", validator, err)
	}
}

func (r *run) logProgress(ctx context.Context) {
	for history.Sleep(ctx, progressInterval) {
		height, unresolvedCount := r.driver.GetProgress()
		r.logf("%4.0f s: height %d, %d transactions await an outcome", (r.clock.GetElapsed() - r.plan.Scenario.Warmup.Duration()).Seconds(), height, unresolvedCount)
	}
}

// applyFaults returns once every fault is undone, and every settlement case has ended.
func (r *run) applyFaults(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, occurrence := range r.plan.Schedule.Occurrences {
		if !occurrence.Action.IsProposal() {
			group.Go(func() {
				r.recordFaultError(&occurrence, r.cluster.ApplyFault(ctx, &occurrence, r.driver.FindProposer))
				r.driver.WatchCatchUp(ctx, occurrence.Targets)
			})
		}
	}
	group.Go(func() { r.applyUpgrade(ctx) })
	var firstSequence uint64
	if r.plan.Agent != nil && r.HostIndex == 0 {
		result, err := r.driver.SubmitProposal(ctx, protocol.Proposal{Actions: []protocol.Action{{Type: protocol.ActionSetSettlementAgent, Agent: r.plan.Agent}}})
		if result != protocol.ResultSettled {
			r.recorder.RecordFailure("appoint the settlement agent: result is %s, error is %v", result, err)
			return
		}
		firstSequence++
		group.Go(func() { r.driver.RunSettlements(ctx) })
	}
	for index, change := range r.plan.Proposals {
		if r.HostIndex != 0 || !r.clock.SleepUntil(ctx, change.Occurrence.Start) {
			return
		}
		result, err := r.driver.SubmitProposal(ctx, protocol.Proposal{Sequence: firstSequence + uint64(index), Description: string(change.Occurrence.Action), Actions: change.Actions})
		if err == nil && result != protocol.ResultSettled {
			err = fmt.Errorf("the proposal's result is %s", result)
		}
		if r.recordFaultError(change.Occurrence, err); err == nil {
			record := history.Fault{Index: change.Occurrence.Index, Effects: map[string]uint64{"settled_actions": uint64(len(change.Actions))}}
			r.recorder.Record(func(chunk *history.Chunk) { chunk.Faults = append(chunk.Faults, record) })
		}
	}
}

func (r *run) recordFaultError(occurrence *scenario.Occurrence, err error) {
	if err != nil {
		r.recorder.RecordFailure("%s at %s: %v", occurrence.Action, occurrence.Start-r.plan.Scenario.Warmup.Duration(), err)
	}
}
