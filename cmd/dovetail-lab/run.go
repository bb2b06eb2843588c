package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/cluster"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
)

// runFlags are the flags of the commands that take part in a run.
type runFlags struct {
	lab.Options
	startTime string
	seed      int64
}

func (f *runFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.Int64Var(&f.seed, "seed", 0, "replace the scenario's seed")
	flags.StringSliceVar(&f.Topology.Hosts, "hosts", nil, "names or addresses of all hosts, in the same order on each")
	flags.IntVar(&f.HostIndex, "host-index", 0, "index of this host in --hosts")
	flags.IntVar(&f.Topology.BasePort, "base-port", lab.DefaultBasePort, "validator i uses this port plus i, for UDP and for its loopback API")
	flags.StringVar(&f.startTime, "start-time", "", "start of the warm-up on all hosts, in Unix seconds or RFC 3339")
	flags.DurationVar(&f.Drain, "drain", checker.DrainLimit, "with --hosts, the time after the load and the faults at which all hosts stop")
	flags.StringVar(&f.HistoryDirectory, "history-directory", "", "keep the history in this `directory`, for the command 'check'")
	if f.RunsValidators {
		flags.StringVar(&f.DataDirectory, "data-directory", os.TempDir(), "`directory` for the validators' keys and data")
		flags.StringVar(&f.LogDirectory, "log-directory", "", "keep the validators' logs and profiles in this `directory`")
		flags.TextVar(&f.LogLevel, "log-level", f.LogLevel, "the validators' log `level`: debug, info, warn or error")
		flags.IntSliceVar(&f.ProfiledValidators, "profile", nil, "write CPU, heap and goroutine profiles of these `validators`")
		flags.StringSliceVar(&f.MetricPrefixes, "sample-metrics", nil, "write the metrics with these name `prefixes` to the log directory once a second")
		flags.IntSliceVar(&f.SampledValidators, "sample-validators", nil, "the `validators` of --sample-metrics (default: the first of each host)")
		flags.BoolVar(&f.PrioritizesGateways, "prioritize-gateways", false, "run all validators but the gateways with nice 5, for hosts that are near their CPU limit")
		flags.IntVar(&f.MaxProcs, "max-procs", 0, "each validator's GOMAXPROCS, without core pinning (default: by the number of cores)")
	}
	if f.RunsLoad {
		flags.BoolVar(&f.Load.QueriesEachTransfer, "query-each-transfer", false, "also look up each transfer once, after its outcome")
		flags.IntVar(&f.Load.FeedSubscribers, "feed-subscribers", 0, "also keep this many feed streams open")
	}
}

func parseStartTime(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	startTime, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return time.Time{}, fmt.Errorf("--start-time %q is neither Unix seconds nor an RFC 3339 time", text)
	}
	return startTime, nil
}

// run returns the path of the history.
func (f *runFlags) run(command *cobra.Command, scenarioPath string) (string, error) {
	s, err := scenario.Read(scenarioPath)
	if err != nil {
		return "", err
	}
	if command.Flags().Changed("seed") {
		s.Seed = f.seed
	}
	if f.StartTime, err = parseStartTime(f.startTime); err != nil {
		return "", err
	}
	if !cli.IsJSON(command) {
		f.Progress = command.ErrOrStderr()
	}
	return lab.Run(command.Context(), s, f.Options)
}

// runShare runs a part of a run that only the command 'check' can judge.
func (f *runFlags) runShare(command *cobra.Command, arguments []string) error {
	if f.HistoryDirectory == "" {
		return errors.New("processes that share a run need --history-directory")
	}
	path, err := f.run(command, arguments[0])
	if err != nil {
		return err
	}
	return cli.Printf(command, map[string]string{"history": path}, "wrote %s; give all hosts' files to 'dovetail-lab check'", path)
}

func newRunCommand() *cobra.Command {
	flags := &runFlags{Options: lab.Options{RunsValidators: true, RunsLoad: true}}
	var reports reportFlags
	command := &cobra.Command{
		Use:   "run SCENARIO.json",
		Short: "Run a scenario, or this host's share of it; exit with 0 only if there is no violation",
		Example: `  dovetail-lab run scenarios/wan-64.json --report report.json --html report.html

  # On each of three hosts, with its own index and one start time about a minute ahead:
  dovetail-lab run scenarios/wan-64.json --hosts alpha,beta,gamma --host-index 0 \
    --start-time 2027-01-08T12:00:00Z --history-directory histories`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if len(flags.Topology.Hosts) > 1 {
				if reports != (reportFlags{}) {
					return errors.New("one of several hosts cannot write a report; give all histories to 'dovetail-lab check'")
				}
				return flags.runShare(command, arguments)
			}
			if err := reports.createDirectories(); err != nil {
				return err
			}
			if flags.HistoryDirectory == "" {
				var remove func() error
				if flags.HistoryDirectory, remove, err = cluster.CreateTemporaryDirectory(""); err != nil {
					return err
				}
				defer func() { err = errors.Join(err, remove()) }()
			}
			path, err := flags.run(command, arguments[0])
			if err != nil {
				return err
			}
			return reports.checkHistories(command, []string{path})
		},
	}
	flags.register(command)
	command.Flags().StringVar(&flags.PreviousRelease, "previous-release", "", "the dovetail-lab `program` that runs each validator until the scenario's upgrade replaces it; its release's dovetail must be beside it")
	reports.register(command)
	return command
}

func newValidatorsCommand() *cobra.Command {
	flags := &runFlags{Options: lab.Options{RunsValidators: true}}
	command := &cobra.Command{
		Use:   "validators SCENARIO.json",
		Short: "Run only this host's validators, for faults applied from outside; run it again to restart them",
		Example: `  dovetail-lab validators steady.json --hosts alpha,beta,gamma,delta --host-index 0 \
    --start-time 2027-01-08T12:00:00Z --data-directory data --history-directory histories`,
		Args: cobra.ExactArgs(1),
		RunE: flags.runShare,
	}
	flags.register(command)
	cli.RequireFlags(command, "data-directory")
	return command
}

func newLoadCommand() *cobra.Command {
	flags := &runFlags{Options: lab.Options{RunsLoad: true}}
	command := &cobra.Command{
		Use:   "load SCENARIO.json",
		Short: "Run only this host's clients, beside the command 'validators'; run it again to resume",
		Example: `  dovetail-lab load steady.json --hosts alpha,beta,gamma,delta --host-index 0 \
    --start-time 2027-01-08T12:00:00Z --history-directory histories`,
		Args: cobra.ExactArgs(1),
		RunE: flags.runShare,
	}
	flags.register(command)
	return command
}
