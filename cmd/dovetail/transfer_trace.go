package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// validatorTrace is the JSON form of a client.TraceReply.
type validatorTrace struct {
	URL   string      `json:"url"`
	Trace *wire.Trace `json:"trace,omitempty"`
	Error string      `json:"error,omitempty"`
}

func newTransferTraceCommand() *cobra.Command {
	connection := cli.Connection{Timeout: defaultReadTimeout}
	var key protocol.TransferKey
	command := &cobra.Command{
		Use:   "trace ID",
		Short: "Show where a recent transfer's time went",
		Long: `Show when a recent transfer was accepted, batched, proposed, certified, applied and answered, and the
causes of a long wait. Only a validator that accepted it knows the early stages, so name every --node that
the sender uses. A validator keeps these records in memory. Time before the acceptance is not shown: the
sender spent it, or was refused.`,
		Example: "  dovetail transfer trace --devnet devnet --firm 0 6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa",
		Args:    cobra.ExactArgs(1),
		RunE: runWithClient(&connection, func(ctx context.Context, command *cobra.Command, ledger *client.Client, arguments []string) error {
			if err := key.ID.UnmarshalText([]byte(arguments[0])); err != nil {
				return err
			}
			var traces []validatorTrace
			var errs []error
			for _, reply := range ledger.TraceTransfer(ctx, key) {
				if traces = append(traces, validatorTrace{URL: reply.URL, Trace: reply.Trace}); reply.Err != nil {
					traces[len(traces)-1].Error, errs = reply.Err.Error(), append(errs, fmt.Errorf("%s: %w", reply.URL, reply.Err))
				}
			}
			if len(errs) == len(traces) {
				return errors.Join(errs...)
			}
			slices.SortStableFunc(traces, compareTraces)
			if first := traces[0]; first.Trace.Status == wire.StatusUnknown && first.Trace.Accepted == 0 {
				return errors.Join(append([]error{&client.Problem{Code: client.CodeNotFound, Detail: fmt.Sprintf(
					"%d of %d validators answered, and none knows ID %s of firm %d. %s: %s", len(traces)-len(errs), len(traces), key.ID, key.Firm, first.URL, first.Trace.Note)}}, errs...)...)
			}
			return cli.Print(command, map[string]any{"validators": traces}, func(output io.Writer) { writeTraces(output, traces) })
		}),
	}
	connection.AddFlags(command)
	addFirmFlag(command, &key.Firm, "`ID` of the paying firm: 3 for account F3-1042")
	return command
}

// compareTraces puts the replies that know most first, and of those the earliest acceptance.
func compareTraces(a, b validatorTrace) int {
	listRanks := func(trace *wire.Trace) []int64 {
		if trace == nil {
			return []int64{1}
		}
		ranks := []int64{0}
		for _, isKnown := range []bool{trace.Proposed > 0, trace.Status != wire.StatusUnknown, trace.Accepted > 0, trace.Applied > 0} {
			if ranks = append(ranks, 1); isKnown {
				ranks[len(ranks)-1] = 0
			}
		}
		return append(ranks, int64(trace.Accepted), -int64(trace.Height))
	}
	return slices.Compare(listRanks(a.Trace), listRanks(b.Trace))
}

// writeTraces writes the first of traces, and those of the others that accepted the transfer or failed.
func writeTraces(output io.Writer, traces []validatorTrace) {
	fmt.Fprintf(output, "id         %s of firm %d\n", traces[0].Trace.ID, traces[0].Trace.Firm)
	for index, reply := range traces {
		if reply.Trace == nil {
			fmt.Fprintf(output, "\nvalidator  %s\nerror      %s\n", reply.URL, reply.Error)
		} else if index == 0 || reply.Trace.Accepted > 0 {
			fmt.Fprintf(output, "\nvalidator  %s\n", reply.URL)
			writeTrace(output, reply.Trace)
		}
	}
}

func writeTrace(output io.Writer, trace *wire.Trace) {
	fmt.Fprintf(output, "status     %s at height %d\n", trace.Status, cmp.Or(trace.Position.Height, trace.Height))
	var firstTime protocol.Time
	for _, stage := range []struct {
		name string
		time protocol.Time
	}{
		{"accepted", trace.Accepted}, {"batched", trace.Batched}, {"proposed", trace.Proposed},
		{"certified", trace.Certified}, {"applied", trace.Applied}, {"answered", trace.Answered},
	} {
		if firstTime = cmp.Or(firstTime, stage.time); stage.time > 0 {
			fmt.Fprintf(output, "%-10s %s %+8.3f s\n", stage.name, wire.FormatTime(stage.time), float64(stage.time-firstTime)/1000)
		}
	}
	for _, delay := range trace.Delays {
		fmt.Fprintf(output, "delay      %s, %.1f s: %s\n", delay.Cause, float64(delay.DurationMillis)/1000, delay.Detail)
	}
	if trace.Note != "" {
		fmt.Fprintf(output, "note       %s\n", trace.Note)
	}
}
