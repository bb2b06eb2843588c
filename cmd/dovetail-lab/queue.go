package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/queue"
)

type queueFlags struct {
	queue.Config
	startTime, outputDirectory string
	hostIndex                  int
	maxArchiveMegabytes        uint32
	isDryRun                   bool
}

func (f *queueFlags) run(command *cobra.Command, arguments []string) (err error) {
	if count := command.ArgsLenAtDash(); count >= 0 {
		arguments, f.RunArguments = arguments[:count], arguments[count:]
	}
	if f.StartTime, err = parseStartTime(f.startTime); err != nil {
		return err
	}
	switch {
	case len(arguments) == 0:
		return errors.New("no scenario precedes --, expected at least one")
	case f.hostIndex < 0 || f.hostIndex > len(f.Hosts):
		return fmt.Errorf("--host-index is %d, expected 0 to %d, or %d on the collector", f.hostIndex, len(f.Hosts)-1, len(f.Hosts))
	}
	f.Progress = os.Stderr
	if cli.IsJSON(command) {
		f.Progress = io.Discard
	}
	q, err := queue.New(f.Config, arguments)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(f.DataDirectory, 0o700); err != nil {
		return err
	}
	err = cli.Print(command, q.Runs, func(output io.Writer) {
		for _, run := range q.Runs {
			fmt.Fprintf(output, "%s: %d hosts, from %s until %s at the latest\n", run.Name, run.HostCount, run.StartTime.Format(time.RFC3339), run.EndTime.Format(time.RFC3339))
		}
	})
	switch {
	case err != nil || f.isDryRun:
		return err
	case f.hostIndex == len(f.Hosts):
		return q.Collect(command.Context(), f.outputDirectory, int64(f.maxArchiveMegabytes)*1e6)
	}
	return q.RunHost(command.Context(), f.hostIndex)
}

func newQueueCommand() *cobra.Command {
	var f queueFlags
	command := &cobra.Command{
		Use:   "queue SCENARIO.json... [-- FLAGS OF run]",
		Short: "Run scenarios in turn on several hosts, at fixed times, and check them on a collector",
		Example: `  # On alpha, beta and gamma with the indexes 0 to 2, and on delta with 3:
  dovetail-lab queue scenarios/wan-64.json scenarios/sites-96.json --hosts alpha,beta,gamma --collector delta:9000 \
    --host-index 0 --start-time 2027-01-08T12:00:00Z --output-directory reports -- --profile 0`,
		Args: cobra.MinimumNArgs(1),
		RunE: f.run,
	}
	flags := command.Flags()
	flags.StringSliceVar(&f.Hosts, "hosts", nil, "names or addresses of all hosts but the collector, in the same order on each")
	flags.IntVar(&f.hostIndex, "host-index", 0, "index of this host in --hosts, or their number on the collector")
	flags.StringVar(&f.CollectorAddress, "collector", "", "the collector's `host:port` on the private network; run i uses this port plus i, and senders are not authenticated")
	flags.StringVar(&f.startTime, "start-time", "", "start of the first warm-up, in Unix seconds or RFC 3339")
	flags.DurationVar(&f.Lead, "lead", time.Minute, "time from the start of a run's validators to its warm-up")
	flags.DurationVar(&f.Drain, "drain", checker.DrainLimit, "time after a run's load and faults at which all hosts stop")
	flags.StringVar(&f.DataDirectory, "data-directory", os.TempDir(), "`directory` for the files of a run until it is over")
	flags.StringVar(&f.outputDirectory, "output-directory", ".", "the collector's `directory` for the reports")
	flags.Uint32Var(&f.maxArchiveMegabytes, "max-archive-mb", 25, "size of all logs, profiles and histories that the collector keeps")
	flags.BoolVar(&f.isDryRun, "dry-run", false, "only check the scenarios and print the timetable")
	cli.RequireFlags(command, "hosts", "host-index", "collector", "start-time")
	return command
}
