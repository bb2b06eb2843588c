// Command dovetail runs, governs, uses and verifies a Dovetail settlement ledger.
package main

import (
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/cli"
)

// getVersion returns the module version that the go command derived from the tag or the commit.
func getVersion() string {
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable {
		return info.Main.Version
	}
	return "unknown"
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:     "dovetail",
		Short:   "A Byzantine fault-tolerant settlement ledger for a consortium of payment firms",
		Version: getVersion(),
		Example: `  # Start a small cluster, send transfers, verify the ledger and stop.
  dovetail devnet demo`,
	}
	root.AddCommand(
		newNodeCommand(),
		newTransferCommand(),
		newAccountCommand(),
		newStatusCommand(),
		newVerifyCommand(),
		newDevnetCommand(),
		newKeysCommand(),
		newGenesisCommand(),
		newGovernanceCommand(),
		newFirmCommand(),
	)
	return root
}

func main() {
	os.Exit(cli.Execute(newRootCommand()))
}
