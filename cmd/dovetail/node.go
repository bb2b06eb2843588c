package main

import (
	"errors"
	"fmt"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "node",
		Short:   "Initialize, run and recover a validator, or run an observer",
		Example: "  dovetail node init --config node.json --launch-date 2027-03-01\n  dovetail node run --config node.json",
	}
	command.AddCommand(newNodeInitCommand(), newNodeRunCommand(), newNodeRecoverCommand(), newNodeAbandonBeaconKeyCommand())
	return command
}

// attachNodeConfig adds --config to command, and makes it call run with the file's content.
func attachNodeConfig(command *cobra.Command, run func(config node.Config) error) *cobra.Command {
	path := command.Flags().String("config", "", "the validator's configuration `file`")
	cli.RequireFlags(command, "config")
	command.Args = cobra.NoArgs
	command.RunE = func(*cobra.Command, []string) error {
		config, err := node.ReadConfig(*path)
		if err != nil {
			return err
		}
		if command.Name() != "run" {
			if err := config.RequireValidator(); err != nil {
				return err
			}
		}
		return run(config)
	}
	return command
}

func newNodeInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init",
		Short: "Check the genesis file and create the data directory, before the network's launch",
		Long: `Check the genesis file and create the data directory, before the network's launch.

Run it once, and only for keys that have never voted. After a lost disk, or to join a running
network, use "node run" alone: it creates a directory that catches up before it votes.

It refuses to run after the launch date, or twice for one key directory. In a script, write the
date as a constant, so that the script cannot initialize a replacement host.`,
		Example: "  dovetail node init --config /etc/dovetail/node.json --launch-date 2027-03-01",
	}
	launchDateText := command.Flags().String("launch-date", "", "the `date` on which the network first starts, as YYYY-MM-DD")
	cli.RequireFlags(command, "launch-date")
	return attachNodeConfig(command, func(config node.Config) error {
		launchDate, err := time.Parse(time.DateOnly, *launchDateText)
		if err != nil {
			return fmt.Errorf("--launch-date is %q, expected YYYY-MM-DD", *launchDateText)
		}
		genesis, err := node.ReadMemberGenesis(config)
		if err != nil {
			return err
		}
		if err := verify.CheckGenesis(genesis); err != nil {
			return fmt.Errorf("genesis_file %s: %w", config.GenesisFile, err)
		}
		if err := node.InitBeforeLaunch(config, genesis, launchDate, time.Now()); err != nil {
			return err
		}
		return cli.Printf(command, map[string]any{"genesis_hash": genesis.Hash(), "data_directory": config.DataDirectory},
			"Initialized %s for genesis %s.", config.DataDirectory, genesis.Hash())
	})
}

func newNodeRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "run",
		Short:   "Run a validator or an observer until SIGINT or SIGTERM",
		Long:    "Run a validator until SIGINT or SIGTERM, or an observer if the configuration has the key \"observer\".\nLogs go to standard error, one JSON object a line.\nWith --json, so does the error that ends the process. SIGHUP and a closed log do not stop it.",
		Example: "  dovetail node run --config /etc/dovetail/node.json",
	}
	return attachNodeConfig(command, func(config node.Config) error {
		// A closed terminal or log socket must not stop a validator. Without SIGPIPE, a log write only fails.
		signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
		return node.Run(command.Context(), config, node.Options{LogOutput: cli.QueueErrorOutput(command)})
	})
}

func newNodeRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Let a validator that lost its disk vote again, when the ledger is halted without it",
		Long: `Let a validator that lost its disk vote again, when the ledger is halted without it.

A validator with an empty data directory does not vote until the others certify a block. If such
validators and unreachable ones hold a third of stake, that never happens. This command marks the
stopped validator's disk as trusted. If a certified block exists that no reachable validator holds,
the ledger can then fork. So it refuses a disk below --min-height. Follow
"A halted ledger" in docs/operations.md first.`,
		Example: "  dovetail node recover --config /etc/dovetail/node.json --min-height 81234 --accept-fork-risk",
	}
	isRiskAccepted := command.Flags().Bool("accept-fork-risk", false, "confirm that the members agreed that no later certified block exists")
	minHeight := command.Flags().Uint64("min-height", 0, "the highest `height` that any firm's validators, clients or receipts have shown")
	cli.RequireFlags(command, "min-height")
	return attachNodeConfig(command, func(config node.Config) error {
		if !*isRiskAccepted {
			return errors.New("recovery can fork the ledger; read \"dovetail node recover --help\", then pass --accept-fork-risk")
		}
		height, err := node.AuthorizeRecovery(config, *minHeight)
		if err != nil {
			return err
		}
		return cli.Printf(command, map[string]any{"height": height, "data_directory": config.DataDirectory},
			"Authorized recovery of %s at height %d. Start the validator again.", config.DataDirectory, height)
	})
}

func newNodeAbandonBeaconKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "abandon-beacon-key",
		Short: "Use fallback seeds instead of a beacon key whose shares are lost",
		Long: `Use fallback seeds instead of a beacon key whose shares are lost. The validator may be running.

From then on it signs no share with that key, and votes only for blocks with the fallback seed. The ledger
resumes once validators with over two thirds of stake have done so. Fallback seeds are predictable, so
replace the key at once. Follow "A lost beacon key" in docs/consortium.md first.`,
		Example: "  dovetail node abandon-beacon-key --config /etc/dovetail/node.json --beacon-key HASH",
	}
	var beaconHash protocol.Hash
	addTextFlag(command, "beacon-key", &beaconHash, "the key's `hash`, from 'dovetail status'")
	cli.RequireFlags(command, "beacon-key")
	return attachNodeConfig(command, func(config node.Config) error {
		// Creating the record would otherwise create a mistyped directory.
		if _, err := keys.LoadDirectory(config.KeyDirectory); err != nil {
			return fmt.Errorf("key_directory: %w", err)
		}
		path, err := keys.AbandonBeaconKey(config.KeyDirectory, beaconHash)
		if err != nil {
			return err
		}
		return cli.Printf(command, map[string]any{"path": path}, "Wrote %s. 'dovetail status' shows whether the validator uses the fallback seed.", path)
	})
}
