// Command dovetail-lab runs Dovetail validators under a scenario's network, load and faults, and checks
// what clients saw. See docs/lab.md.
package main

import (
	"encoding/json"
	"os"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/child"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "dovetail-lab",
		Short: "Run Dovetail validators under delay, loss, load and faults, and check the ledger's promises",
		Example: `  # 16 validators, 200 transfers/s and one crash.
  dovetail-lab run scenarios/smoke.json --report report.json --html report.html`,
	}
	root.AddCommand(newRunCommand(), newCheckCommand(), newGenerateCommand(), newPlotCommand(), newValidatorsCommand(), newLoadCommand(), newCollectCommand(), newSendCommand(), newQueueCommand())
	return root
}

func newGenerateCommand() *cobra.Command {
	var seed int64
	command := &cobra.Command{
		Use:     "generate",
		Short:   "Print a short random scenario that stays within the fault bounds",
		Example: "  dovetail-lab generate --seed 7 > random-7.json && dovetail-lab run random-7.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			return encoder.Encode(scenario.Generate(seed))
		},
	}
	command.Flags().Int64Var(&seed, "seed", 0, "seed of the scenario")
	cli.RequireFlags(command, "seed")
	return command
}

func main() {
	child.RunIfChild()
	os.Exit(cli.Execute(newRootCommand()))
}
