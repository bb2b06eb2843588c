package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/fleet"
)

const (
	// exitConditionNotMet tells an unhealthy fleet or an unsafe stop from an invalid command.
	exitConditionNotMet = 2
	fleetPollInterval   = 500 * time.Millisecond
	// The default is the threshold of the alert DovetailReachableStakeLow, and the minimum is above two thirds.
	defaultMinStakePercent, lowestMinStakePercent = 80, 67

	fleetExampleFlags = "--inventory fleet.json --genesis genesis.json --access-key acme/access.pem"
)

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "fleet",
		Short:   "Configure, inspect and maintain all of a firm's validators and observers",
		Long:    "Configure, inspect and maintain all of a firm's validators and observers, from one inventory file.\ndocs/fleet.md describes it.",
		Example: "  dovetail fleet configure --inventory fleet.json --out fleet\n  dovetail fleet status " + fleetExampleFlags,
	}
	command.AddCommand(newFleetConfigureCommand(), newFleetStatusCommand(), newFleetCheckStopCommand(), newFleetRotateKeysCommand())
	return command
}

func addInventoryFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "inventory", "", "inventory `file` with the hosts, sites and roles")
	cli.RequireFlags(command, "inventory")
}

func newFleetConfigureCommand() *cobra.Command {
	var inventoryFile, outputDirectory string
	command := &cobra.Command{
		Use:   "configure",
		Short: "Write each node's configuration and the Prometheus targets",
		Long: `Write nodes/NAME/node.json for each node, and targets.json for Prometheus. It works offline, touches no
key and deletes nothing. If a file to replace was edited, or is not from this command, it writes nothing.`,
		Example: "  dovetail fleet configure --inventory fleet.json --out fleet",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			inventory, err := fleet.ReadInventory(inventoryFile)
			if err != nil {
				return err
			}
			report, err := inventory.WriteFiles(outputDirectory)
			if err != nil {
				return err
			}
			return cli.Print(command, report, func(output io.Writer) {
				for _, path := range report.Written {
					fmt.Fprintf(output, "Wrote %s\n", path)
				}
				for _, path := range report.Obsolete {
					fmt.Fprintf(output, "Kept %s, whose node is not in the inventory\n", cli.Sanitize(path))
				}
				fmt.Fprintf(output, "%s: %d written, %d unchanged\n", outputDirectory, len(report.Written), report.UnchangedCount)
			})
		},
	}
	addInventoryFlag(command, &inventoryFile)
	command.Flags().StringVar(&outputDirectory, "out", "", "output `directory`")
	cli.RequireFlags(command, "out")
	return command
}

// fleetSession holds the flags of a command that queries the nodes, and what open derives from them.
type fleetSession struct {
	inventoryFile string
	waitTimeout   time.Duration
	connection    cli.Connection

	inventory *fleet.Inventory
	client    fleet.Client
}

func (s *fleetSession) addFlags(command *cobra.Command, waitCondition string) {
	addInventoryFlag(command, &s.inventoryFile)
	s.connection.AddCredentialFlags(command)
	cli.RequireFlags(command, "genesis", "access-key")
	command.Flags().DurationVar(&s.client.NodeTimeout, "node-timeout", 5*time.Second, "limit for one node's answers")
	command.Flags().DurationVar(&s.waitTimeout, "wait", 0, "query again for up to this time, until "+waitCondition)
}

// open returns the nodes with names.
func (s *fleetSession) open(names []string) (_ []*fleet.Node, err error) {
	if s.client.NodeTimeout <= 0 {
		return nil, fmt.Errorf("--node-timeout is %s, expected a positive duration", s.client.NodeTimeout)
	}
	if s.inventory, err = fleet.ReadInventory(s.inventoryFile); err != nil {
		return nil, err
	}
	for _, validator := range s.inventory.ListValidators() {
		s.connection.URLs = append(s.connection.URLs, validator.GetURL())
	}
	if s.client.Config, err = s.connection.BuildConfig(); err != nil {
		return nil, err
	}
	return s.inventory.SelectNodes(names)
}

// waitUntil calls check until it succeeds or --wait has elapsed, and returns its last error with exitConditionNotMet.
func (s *fleetSession) waitUntil(ctx context.Context, check func() error) error {
	for deadline := time.Now().Add(s.waitTimeout); ; {
		err := check()
		if err == nil {
			return nil
		}
		if ctx.Err() != nil || !time.Now().Before(deadline) {
			return &cli.ExitError{Status: exitConditionNotMet, Err: err}
		}
		select {
		case <-time.After(fleetPollInterval):
		case <-ctx.Done():
			return &cli.ExitError{Status: exitConditionNotMet, Err: err}
		}
	}
}

func (s *fleetSession) waitUntilHealthy(ctx context.Context, nodes []*fleet.Node) (statuses []*fleet.NodeStatus, _ error) {
	err := s.waitUntil(ctx, func() error {
		statuses = s.client.QueryStatuses(ctx, nodes)
		var unhealthy []*fleet.NodeStatus
		for _, status := range statuses {
			if status.Problem != "" {
				unhealthy = append(unhealthy, status)
			}
		}
		if len(unhealthy) > 0 {
			return fmt.Errorf("%d of %d nodes are not healthy, such as %s: %s", len(unhealthy), len(nodes), unhealthy[0].Name, cli.Sanitize(unhealthy[0].Problem))
		}
		return nil
	})
	return statuses, err
}

func newFleetStatusCommand() *cobra.Command {
	var session fleetSession
	command := &cobra.Command{
		Use:   "status [NAME...]",
		Short: "Show one row for each node, or for the named ones",
		Long: `Show one row for each node, or for the named ones. A node is healthy if it is ready, applies blocks
without lag and, as a validator, votes. --json includes each node's diagnosis.

Exit status: 0 if all are healthy; 2 if not; 1 for invalid input.`,
		Example: "  dovetail fleet status " + fleetExampleFlags,
		RunE: func(command *cobra.Command, names []string) error {
			nodes, err := session.open(names)
			if err != nil {
				return err
			}
			if len(names) == 0 {
				nodes = session.inventory.Nodes
			}
			statuses, err := session.waitUntilHealthy(command.Context(), nodes)
			return cmp.Or(cli.Print(command, map[string]any{"nodes": statuses}, func(output io.Writer) { writeFleetTable(output, statuses) }), err)
		},
	}
	session.addFlags(command, "all are healthy")
	return command
}

func writeFleetTable(output io.Writer, statuses []*fleet.NodeStatus) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "NAME\tROLE\tSITE\tID\tSTATE\tHEIGHT\tREACHABLE\tPENDING\tRELEASE\tHEALTH")
	for _, status := range statuses {
		id, height, reachable, pending, health := "-", "-", "-", "-", cmp.Or(status.Problem, "ok")
		if validator := status.GetValidatorID(); validator != nil {
			id = fmt.Sprint(*validator)
		}
		if status.Height > 0 {
			height = fmt.Sprint(status.Height)
		}
		if diagnosis := status.Diagnosis; diagnosis != nil {
			if pending = fmt.Sprint(diagnosis.PendingTransfers); diagnosis.TotalStake > 0 {
				reachable = fmt.Sprintf("%.1f%%", 100*float64(diagnosis.ReachableStake)/float64(diagnosis.TotalStake))
			}
			for _, resource := range diagnosis.Resources {
				if resource.IsLow {
					health += "; LOW: " + describeResource(resource)
				}
			}
		}
		cells := []string{status.Name, status.Role, cmp.Or(status.Site, "-"), id, status.State, height, reachable, pending, cmp.Or(status.Release, "-"), health}
		for index := range cells {
			cells[index] = cli.Sanitize(cells[index])
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
}

func newFleetCheckStopCommand() *cobra.Command {
	var session fleetSession
	var minStakePercent uint64
	command := &cobra.Command{
		Use:   "check-stop NAME...",
		Short: "Say whether it is safe to stop the named nodes now",
		Long: `Say whether it is safe to stop the named nodes together, now. It is safe if another healthy validator of
the firm remains, --min-stake-percent of stake stays reachable from all of those, over two thirds of it
has voted in the last 32 blocks, each healthy observer keeps a validator, and the last healthy observer
keeps running. The stake must also suffice after each pending change and scheduled protocol version.
The answer is not a lock.

Exit status: 0 if it is safe; 2 if not; 1 for invalid input.`,
		Example: "  dovetail fleet check-stop fra-1 --wait 5m " + fleetExampleFlags,
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			if minStakePercent < lowestMinStakePercent || minStakePercent > 100 {
				return fmt.Errorf("--min-stake-percent is %d, expected %d to 100", minStakePercent, lowestMinStakePercent)
			}
			stopped, err := session.open(names)
			if err != nil {
				return err
			}
			var report *fleet.StopReport
			err = session.waitUntil(command.Context(), func() error {
				if report = session.client.CheckStop(command.Context(), session.inventory, stopped, minStakePercent); !report.IsSafe {
					return errors.New("NOT safe to stop: " + cli.Sanitize(strings.Join(report.Reasons, "; ")))
				}
				return nil
			})
			return cmp.Or(cli.Print(command, report, func(output io.Writer) {
				if report.IsSafe {
					fmt.Fprintf(output, "Safe to stop %s: %.1f%% of stake and %d of the firm's validators remain\n",
						strings.Join(names, ", "), report.RemainingStakePercent, report.RemainingValidatorCount)
				}
			}), err)
		},
	}
	session.addFlags(command, "it is safe")
	command.Flags().Uint64Var(&minStakePercent, "min-stake-percent", defaultMinStakePercent, "the share of all stake that must remain; a block needs more than two thirds")
	return command
}
