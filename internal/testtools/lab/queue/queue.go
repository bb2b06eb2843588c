// Package queue runs several scenarios in turn on many hosts. Every host derives the same start times, so they
// need no coordinator, and one that fails in a run takes part in the next.
package queue

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/cluster"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/collect"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
)

const (
	// exitTimeout is the time for a run to end after its audit, and again after SIGTERM.
	exitTimeout = 3 * time.Second
	sendTimeout = 15 * time.Second
)

// Config is the same on all hosts and on the collector, but for the directories.
type Config struct {
	Hosts []string
	// CollectorAddress is a host and a port. Run i uses that port plus i.
	CollectorAddress string
	// StartTime is the start of the first warm-up.
	StartTime time.Time
	// Lead is the time from the start of a run's validators to its warm-up, and Drain is lab.Options.Drain.
	Lead, Drain time.Duration
	// RunArguments are further flags of the command 'run'.
	RunArguments []string
	// DataDirectory takes the files of a run until it is over.
	DataDirectory string
	// Progress receives a line for each stage. It must be safe for concurrent use.
	Progress io.Writer
}

// Run is one scenario's turn.
type Run struct {
	// Name starts the names of the run's output files.
	Name      string    `json:"name"`
	HostCount int       `json:"host_count"`
	StartTime time.Time `json:"start_time"`
	// EndTime is the deadline for the hosts' files.
	EndTime time.Time `json:"end_time"`

	scenarioPath  string
	collectorPort int
}

// Queue is the timetable of some runs.
type Queue struct {
	config        Config
	collectorHost string
	Runs          []Run
}

// New reads the scenarios at paths. One with fewer sites, or validators, than there are hosts uses only the first hosts.
func New(config Config, paths []string) (*Queue, error) {
	host, portText, err := net.SplitHostPort(config.CollectorAddress)
	if err != nil {
		return nil, fmt.Errorf("--collector: %w", err)
	}
	port, err := strconv.Atoi(portText)
	switch {
	case err != nil || port < 1 || port+len(paths) > 65536:
		return nil, fmt.Errorf("--collector has port %q, expected 1 to %d", portText, 65536-len(paths))
	case config.Lead <= 0:
		return nil, fmt.Errorf("--lead is %s, expected a positive duration", config.Lead)
	case config.Drain < 0 || config.Drain > checker.DrainLimit:
		return nil, fmt.Errorf("--drain is %s, expected 0s to %s", config.Drain, checker.DrainLimit)
	}
	q, startTime := &Queue{config: config, collectorHost: host}, config.StartTime
	for index, path := range paths {
		s, err := scenario.Read(path)
		if err != nil {
			return nil, err
		}
		layout := s.BuildLayout()
		run := Run{
			Name: fmt.Sprintf("%d-%s", index, strings.TrimSuffix(filepath.Base(path), ".json")), HostCount: min(len(config.Hosts), len(s.ListColocatedGroups(layout))),
			StartTime: startTime, scenarioPath: path, collectorPort: port + index,
			EndTime: startTime.Add(s.BuildSchedule(layout).End + config.Drain + lab.MaxAuditOverrun + 2*exitTimeout + sendTimeout),
		}
		if run.HostCount < 2 {
			return nil, fmt.Errorf("scenario %s would run on %d hosts, expected at least 2", path, run.HostCount)
		}
		q.Runs, startTime = append(q.Runs, run), run.EndTime.Add(config.Lead)
	}
	return q, nil
}

func (q *Queue) logf(run *Run, format string, arguments ...any) {
	fmt.Fprintf(q.config.Progress, "%s %s: %s\n", time.Now().Format(time.TimeOnly), run.Name, fmt.Sprintf(format, arguments...))
}

// RunHost runs the share of host hostIndex in each run that has not begun, and sends its files to the collector.
func (q *Queue) RunHost(ctx context.Context, hostIndex int) error {
	var errs []error
	for _, run := range q.Runs {
		if hostIndex >= run.HostCount {
			continue
		}
		q.logf(&run, "the warm-up starts at %s", run.StartTime.Local().Format(time.TimeOnly))
		if !history.Sleep(ctx, time.Until(run.StartTime)-q.config.Lead) {
			return ctx.Err()
		}
		if err := q.runShare(ctx, &run, hostIndex); err != nil {
			q.logf(&run, "%v", err)
			errs = append(errs, fmt.Errorf("%s: %w", run.Name, err))
		}
	}
	return errors.Join(errs...)
}

// runShare sends the files also after a failure, which they then explain.
func (q *Queue) runShare(ctx context.Context, run *Run, hostIndex int) (err error) {
	directory, remove, err := cluster.CreateTemporaryDirectory(q.config.DataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, remove()) }()
	resultDirectory := filepath.Join(directory, "results")
	if err := os.Mkdir(resultDirectory, 0o700); err != nil {
		return err
	}
	runErr := q.executeLab(ctx, run, hostIndex, directory, resultDirectory)
	ctx, cancel := context.WithDeadline(ctx, run.EndTime)
	defer cancel()
	return errors.Join(runErr, collect.Send(ctx, net.JoinHostPort(q.collectorHost, strconv.Itoa(run.collectorPort)), hostIndex, []string{resultDirectory}))
}

// executeLab runs the command 'run' as a process, so that neither its crash nor its memory affects a later run.
func (q *Queue) executeLab(ctx context.Context, run *Run, hostIndex int, dataDirectory, resultDirectory string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(resultDirectory, labLogName))
	if err != nil {
		return err
	}
	defer log.Close()
	ctx, cancel := context.WithDeadline(ctx, run.EndTime.Add(-sendTimeout-exitTimeout))
	defer cancel()
	arguments := []string{
		"run", run.scenarioPath, "--hosts", strings.Join(q.config.Hosts[:run.HostCount], ","), "--host-index", strconv.Itoa(hostIndex),
		"--start-time", run.StartTime.Format(time.RFC3339Nano), "--drain", q.config.Drain.String(),
		"--data-directory", dataDirectory, "--history-directory", resultDirectory, "--log-directory", resultDirectory,
	}
	command := exec.CommandContext(ctx, executable, append(arguments, q.config.RunArguments...)...)
	output := io.MultiWriter(log, q.config.Progress)
	command.Stdout, command.Stderr, command.WaitDelay = output, output, exitTimeout
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	return command.Run()
}
