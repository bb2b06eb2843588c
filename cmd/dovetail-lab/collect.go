package main

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/collect"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
)

const defaultCollectTimeout = 5 * time.Minute

func newCollectCommand() *cobra.Command {
	var address string
	var hostCount int
	var timeout time.Duration
	command := &cobra.Command{
		Use:     "collect DIRECTORY",
		Short:   "Receive the histories and logs that all hosts of a run give to the command 'send'",
		Example: "  dovetail-lab collect all --listen alpha:9000 --host-count 3 && dovetail-lab check all --report report.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if hostCount < 1 || hostCount > scenario.MaxValidators {
				return fmt.Errorf("--host-count is %d, expected 1 to %d", hostCount, scenario.MaxValidators)
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			if err := collect.Receive(ctx, listener, hostCount, arguments[0]); err != nil {
				return err
			}
			return cli.Printf(command, map[string]string{"directory": arguments[0]}, "%s has the files of all hosts", arguments[0])
		},
	}
	command.Flags().StringVar(&address, "listen", "", "`address` on the run's private network; senders are not authenticated")
	command.Flags().IntVar(&hostCount, "host-count", 0, "number of hosts, this one included")
	command.Flags().DurationVar(&timeout, "timeout", defaultCollectTimeout, "longest wait for all hosts")
	cli.RequireFlags(command, "listen", "host-count")
	return command
}

func newSendCommand() *cobra.Command {
	var address string
	var hostIndex int
	var timeout time.Duration
	command := &cobra.Command{
		Use:     "send DIRECTORY...",
		Short:   "Send this host's histories and logs to the command 'collect'",
		Example: "  dovetail-lab send histories logs --to alpha:9000 --host-index 0",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			if err := collect.Send(ctx, address, hostIndex, arguments); err != nil {
				return err
			}
			return cli.Printf(command, map[string]string{"receiver": address}, "%s has this host's files", address)
		},
	}
	command.Flags().StringVar(&address, "to", "", "`address` of the command 'collect'")
	command.Flags().IntVar(&hostIndex, "host-index", 0, "index of this host in the run's --hosts")
	command.Flags().DurationVar(&timeout, "timeout", defaultCollectTimeout, "longest wait for the receiver and the transfer")
	cli.RequireFlags(command, "to", "host-index")
	return command
}
