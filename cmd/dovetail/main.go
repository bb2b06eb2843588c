// Command dovetail runs, governs, uses and verifies a Dovetail settlement ledger.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/validator/release"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:     "dovetail",
		Short:   "A Byzantine fault-tolerant settlement ledger for a consortium of payment firms",
		Version: release.GetName(),
		Example: `  # Start a small cluster, send transfers, verify the ledger and stop.
  dovetail devnet demo`,
	}
	root.AddCommand(
		newNodeCommand(),
		newConnectorCommand(),
		newTransferCommand(),
		newReservationCommand(),
		newQueueCommand(),
		newRecallCommand(),
		newGroupCommand(),
		newAgentCommand(),
		newAccountCommand(),
		newStatusCommand(),
		newVerifyCommand(),
		newAuditCommand(),
		newDevnetCommand(),
		newKeysCommand(),
		newGenesisCommand(),
		newGovernanceCommand(),
		newFirmCommand(),
		newFleetCommand(),
	)
	return root
}

func main() {
	os.Exit(cli.Execute(newRootCommand()))
}
