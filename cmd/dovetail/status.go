package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
)

func newStatusCommand() *cobra.Command {
	connection := cli.Connection{Timeout: defaultReadTimeout, AllowStale: true}
	command := &cobra.Command{
		Use:   "status",
		Short: "Show a validator's head, and why the ledger is not advancing",
		Long: `Show a validator's head and health: reachable stake, unreachable firms, beacon shares, pending registry
changes, equivocators, releases, and resources that are running out. If the ledger is not advancing, it says
why. Details need operator access or an access key.

With several validators, the first that is current answers, or else the one with the latest block. The
details of one that is catching up or cut off need operator access or a key in its monitoring_keys.

Exit status: 0 if the ledger advances; 1 if it does not, or no validator shows its head; 3 if the
validator holds proof of a fork.`,
		Example: `  dovetail status --devnet devnet
  dovetail status --node http://127.0.0.1:7400 --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := connection.BuildConfig()
			if err != nil {
				return err
			}
			config.ReadAttempts = len(config.URLs)
			ledger, err := client.New(config)
			if err != nil {
				return err
			}
			defer ledger.Close()
			ctx, cancel := connection.NewContext(command)
			defer cancel()
			return printStatus(ctx, command, ledger)
		},
	}
	connection.AddFlags(command)
	return command
}

func printStatus(ctx context.Context, command *cobra.Command, ledger *client.Client) error {
	status, statusErr := ledger.GetStatus(ctx)
	if statusErr == nil {
		report := struct {
			*client.Status
			Versions *client.Versions `json:"versions,omitempty"`
		}{Status: status}
		if status.Node != nil {
			report.Versions = readVersions(ctx, command, ledger)
		}
		err := cli.Print(command, report, func(output io.Writer) {
			fmt.Fprintf(output, "network      %s (genesis hash %s)\n", status.NetworkName, status.Network)
			fmt.Fprintf(output, "height       %d, in epoch %d\nblock hash   %s\n", status.Height, status.Epoch, status.BlockHash)
			fmt.Fprintf(output, "ledger time  %s\n", wire.FormatTime(status.LedgerTime))
			if status.RoundIntervalMillis > 0 {
				fmt.Fprintf(output, "rounds       every %d ms\n", status.RoundIntervalMillis)
			}
			if status.Node != nil {
				writeDiagnosis(output, status.Node)
			}
			writeVersions(output, report.Versions)
		})
		return cmp.Or(checkNoFork(status.Node), checkAdvancing(status), err)
	}
	// The last validator's error need not be catching_up, although another one's was.
	diagnosis, err := ledger.GetDiagnosis(ctx)
	if err != nil {
		return statusErr
	}
	versions := readVersions(ctx, command, ledger)
	err = cli.Print(command, map[string]any{"node": diagnosis, "versions": versions}, func(output io.Writer) {
		writeDiagnosis(output, diagnosis)
		writeVersions(output, versions)
	})
	return cmp.Or(checkNoFork(diagnosis), statusErr, err)
}

func checkNoFork(node *client.Diagnosis) error {
	if node == nil || node.State != "forked" {
		return nil
	}
	if node.Fork == nil {
		return &cli.ExitError{Status: exitConflict, Err: errors.New("the ledger has forked; no peer has served the block for a proof yet")}
	}
	return &cli.ExitError{Status: exitConflict, Err: fmt.Errorf("the ledger has forked at height %d; --json shows the proof", node.Fork.Height)}
}

func checkAdvancing(status *client.Status) error {
	if status.StaleMillis > 0 {
		return fmt.Errorf("the ledger is not advancing here: its head at height %d is %s old", status.Height, formatAge(status.StaleMillis))
	}
	return nil
}

func formatAge(millis int64) time.Duration {
	return (time.Duration(millis) * time.Millisecond).Round(100 * time.Millisecond)
}

func describeResource(resource client.Resource) string {
	days := float64(resource.Remaining) / (24 * time.Hour).Seconds()
	switch {
	case resource.Name == client.ResourceCertificate && resource.Remaining < 0:
		return fmt.Sprintf("the TLS certificate expired %.1f days ago", -days)
	case resource.Name == client.ResourceCertificate:
		return fmt.Sprintf("the TLS certificate expires in %.1f days", days)
	case resource.Name == client.ResourceSocketBuffer:
		return fmt.Sprintf("the peer socket's %s buffer has %d of %d bytes; raise net.core.rmem_max and net.core.wmem_max", resource.Subject, resource.Remaining, resource.Capacity)
	case resource.Name == client.ResourceDisk:
		return fmt.Sprintf("the disk has %.1f of %.1f GB free", float64(resource.Remaining)/1e9, float64(resource.Capacity)/1e9)
	}
	return fmt.Sprintf("%s: %d of %d left", strings.TrimSpace(resource.Subject+" "+resource.Name), resource.Remaining, resource.Capacity)
}

// readVersions returns nil if the validator does not tell them. It names any other cause on standard error, because the
// rest of the status is still of use.
func readVersions(ctx context.Context, command *cobra.Command, ledger *client.Client) *client.Versions {
	versions, err := ledger.GetVersions(ctx)
	if err != nil && client.GetCode(err) != client.CodeUnknownRoute {
		command.PrintErrf("The releases of the validators are unknown: %v\n", err)
	}
	return versions
}

func writeDiagnosis(output io.Writer, node *client.Diagnosis) {
	if node.Observer != nil {
		fmt.Fprintf(output, "observer     %s", node.State)
	} else if node.Validator != nil {
		fmt.Fprintf(output, "validator    %d, %s", *node.Validator, node.State)
	} else {
		fmt.Fprintf(output, "validator    not in the current snapshot, %s", node.State)
	}
	if node.Round != 0 {
		fmt.Fprintf(output, ", round %d, period %d", node.Round, node.Period)
	}
	if node.LagBlocks != 0 {
		fmt.Fprintf(output, ", %d blocks behind", node.LagBlocks)
	}
	progress := "advancing"
	if !node.IsAdvancing {
		progress = "NOT ADVANCING"
	}
	fmt.Fprintf(output, "\nledger       %s; block age %s\n", progress, formatAge(node.BlockAgeMillis))
	for _, cause := range node.Causes {
		fmt.Fprintf(output, "cause        %s\n", cause)
	}
	if node.Observer != nil {
		for _, validator := range node.Observer.Validators {
			fmt.Fprintf(output, "follows      %s %s\n", validator.URL, cmp.Or(validator.Problem, fmt.Sprint("at height ", validator.Height)))
		}
	}
	if node.TotalStake > 0 { // An observer that reaches no validator does not know it.
		writeReachability(output, node)
	}
	fmt.Fprintf(output, "transfers    %d pending", node.PendingTransfers)
	if node.PendingTransfers > 0 {
		fmt.Fprintf(output, ", the oldest for %s", formatAge(node.OldestPendingAgeMillis))
	}
	fmt.Fprintln(output)
	for _, resource := range node.Resources {
		label := "resource"
		if resource.IsLow {
			label = "LOW"
		}
		fmt.Fprintf(output, "%-12s %s\n", label, describeResource(resource))
	}
	for _, change := range node.PendingChanges {
		fmt.Fprintf(output, "pending      from epoch %d (height %d): %s\n", change.Epoch, change.FirstHeight, change.Description)
	}
	if len(node.Equivocators) > 0 {
		fmt.Fprintf(output, "equivocated  validators %v; /v1/evidence has the proofs\n", node.Equivocators)
	}
}

func writeReachability(output io.Writer, node *client.Diagnosis) {
	formatShare := func(stake uint64) string {
		return fmt.Sprintf("%.1f%%", 100*float64(stake)/float64(node.TotalStake))
	}
	fmt.Fprintf(output, "stake        %s reachable; a block needs more than 2/3\n", formatShare(node.ReachableStake))
	for _, firm := range node.UnreachableFirms {
		fmt.Fprintf(output, "unreachable  firm %d %q: %d of %d validators, %s of all stake\n",
			firm.Firm, firm.Name, firm.UnreachableValidators, firm.ValidatorCount, formatShare(firm.UnreachableStake))
	}
	nextSeed := fmt.Sprintf("%d shares of the next seed received", node.Beacon.ReceivedShares)
	if node.Beacon.HasNextSeed {
		nextSeed = "the next seed is known"
	}
	if node.Beacon.IsAbandoned {
		nextSeed += "; this validator has ABANDONED the key"
	}
	fmt.Fprintf(output, "beacon       %d of %d shares reachable, threshold %d; %s\n", node.Beacon.ReachableShares, node.Beacon.TotalShares, node.Beacon.Threshold, nextSeed)
}
