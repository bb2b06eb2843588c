package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet/cluster"
	"github.com/dovetail-clearing/dovetail/internal/validator/console"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// devnetEpochRounds makes a stake change take effect within two minutes.
const devnetEpochRounds = 30

func newDevnetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run a development network on this machine",
		Long:  "Run a development network on this machine. One dealer creates every key, so it must never hold\nreal money.",
		Example: `  dovetail devnet demo
  dovetail devnet up --validators 4 --dir devnet`,
	}
	command.AddCommand(newDevnetUpCommand(), newDevnetDemoCommand())
	return command
}

// devnetFlags describe a new development network.
type devnetFlags struct {
	timingFlags
	validatorCount int
}

func (f *devnetFlags) addFlags(command *cobra.Command, validatorCount int, epochRounds uint32) {
	defaults := protocol.NewParameters("")
	defaults.EpochRounds = epochRounds
	f.timingFlags.addFlags(command, defaults)
	command.Flags().IntVar(&f.validatorCount, "validators", validatorCount, "number of validator processes")
}

func (f *devnetFlags) startCluster(directory string) (*cluster.Cluster, error) {
	if f.validatorCount < 1 || f.validatorCount > protocol.MaxValidators {
		return nil, fmt.Errorf("--validators is %d, expected 1 to %d", f.validatorCount, protocol.MaxValidators)
	}
	spec := devnet.NewSpec(f.validatorCount)
	spec.Parameters = f.apply(spec.Parameters)
	if err := spec.Parameters.Validate(); err != nil {
		return nil, err
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return cluster.Start(directory, executable, spec)
}

// checkExistingNetwork refuses a flag that contradicts the network in directory.
func (f *devnetFlags) checkExistingNetwork(command *cobra.Command, directory string) error {
	genesis, err := cluster.ReadGenesis(directory)
	if err != nil || genesis == nil {
		return err
	}
	for name, existing := range map[string]any{
		"validators":     len(genesis.Snapshot.Validators),
		"round-interval": time.Duration(genesis.Parameters.RoundIntervalMillis) * time.Millisecond,
		"epoch-rounds":   genesis.Parameters.EpochRounds,
	} {
		if flag := command.Flag(name); flag.Changed && flag.Value.String() != fmt.Sprint(existing) {
			return fmt.Errorf("--%s is %s, but the network in %s has %v; omit the flag to resume it, or choose another --dir", name, flag.Value, directory, existing)
		}
	}
	return nil
}

func newDevnetUpCommand() *cobra.Command {
	var flags devnetFlags
	var directory string
	var hasConnectors bool
	var observerCount uint8
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a cluster, or resume the one in --dir, until SIGINT or SIGTERM",
		Long: `Start a cluster with funded accounts and skewed stake, or resume the one in --dir. The command stays
in the foreground, and stops its validators on SIGINT or SIGTERM. It does not restart a validator
that ends: devnet.json in --dir has each validator's URL, process ID and command.

With --json it prints one object for each event: started, connectors, observers, ready, exited and stopped.`,
		Example: `  dovetail devnet up --validators 4 --dir devnet
  dovetail status --devnet devnet    # in another terminal`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := flags.checkExistingNetwork(command, directory); err != nil {
				return err
			}
			network, err := flags.startCluster(directory)
			if err != nil {
				return err
			}
			err = superviseCluster(command, network, hasConnectors, int(observerCount))
			network.Stop()
			if err != nil {
				return err
			}
			return cli.Printf(command, map[string]any{"event": "stopped"}, "Stopped. Run the same command to resume this ledger.")
		},
	}
	flags.addFlags(command, 4, devnetEpochRounds)
	command.Flags().StringVar(&directory, "dir", "", "`directory` for the genesis file, keys, data and logs")
	command.Flags().BoolVar(&hasConnectors, "connectors", false, "also start one connector for each firm")
	command.Flags().Uint8Var(&observerCount, "observers", 0, "also start this `number` of observers; observer i follows the firm of validator i")
	cli.RequireFlags(command, "dir")
	return command
}

func printClusterStart(command *cobra.Command, network *cluster.Cluster) error {
	event := map[string]any{"event": "started", "directory": network.Directory, "genesis_hash": network.Genesis.Hash(), "validators": network.Manifest.Validators}
	return cli.Print(command, event, func(output io.Writer) {
		totalStake := summarizeGenesis(network.Genesis).TotalStake
		rows := []string{"VALIDATOR\tFIRM\tSTAKE\tPID\tAPI"}
		for index, validator := range network.Genesis.Snapshot.Validators {
			process := network.Manifest.Validators[index]
			rows = append(rows, fmt.Sprintf("%d\t%d\t%s\t%d\t%s", validator.ID, validator.Firm, formatStakeShare(validator.Stake, totalStake), process.PID, process.APIURL))
		}
		fmt.Fprintf(output, "Started the network in %s\nGenesis hash: %s\n", network.Directory, network.Genesis.Hash())
		cli.WriteTable(output, rows)
	})
}

func startConnectors(command *cobra.Command, network *cluster.Cluster) error {
	if err := network.StartConnectors(command.Context(), network.Manifest.Validators[0].Command[0]); err != nil {
		return err
	}
	return cli.Print(command, map[string]any{"event": "connectors", "connectors": network.Manifest.Connectors}, func(output io.Writer) {
		rows := []string{"FIRM\tPID\tCONNECTOR\tTOKEN FILE"}
		for firm, process := range network.Manifest.Connectors {
			rows = append(rows, fmt.Sprintf("%d\t%d\t%s\t%s", firm, process.PID, process.URL, process.TokenFile))
		}
		cli.WriteTable(output, rows)
	})
}

func startObservers(command *cobra.Command, network *cluster.Cluster, count int) error {
	if err := network.StartObservers(command.Context(), network.Manifest.Validators[0].Command[0], count); err != nil {
		return err
	}
	return cli.Print(command, map[string]any{"event": "observers", "observers": network.Manifest.Observers}, func(output io.Writer) {
		rows := []string{"OBSERVER\tPID\tAPI"}
		for index, process := range network.Manifest.Observers {
			rows = append(rows, fmt.Sprintf("%d\t%d\t%s", index, process.PID, process.APIURL))
		}
		cli.WriteTable(output, rows)
	})
}

// superviseCluster reports events until the command's context ends.
func superviseCluster(command *cobra.Command, network *cluster.Cluster, hasConnectors bool, observerCount int) error {
	ctx := command.Context()
	if err := printClusterStart(command, network); err != nil {
		return err
	}
	height, err := network.WaitUntilReady(ctx)
	if err == nil && hasConnectors {
		err = startConnectors(command, network)
	} else if err == nil {
		if err = network.PublishEncryptionKeys(ctx); errors.Is(err, cluster.ErrNoEncryptionKeys) {
			err = nil
		}
	}
	if err == nil && observerCount > 0 {
		err = startObservers(command, network, observerCount)
	}
	if ctx.Err() != nil {
		return nil //nolint:nilerr // A signal is the normal way to stop.
	} else if err != nil {
		return err
	}
	consoleURL := network.Manifest.Validators[0].APIURL + console.Path
	if err := cli.Printf(command, map[string]any{"event": "ready", "height": height, "console_url": consoleURL},
		"Ready at height %d. Firms 0 to %d each have accounts F<firm>-0 to F<firm>-%d, funded with %d minor units of %s.\nConsole: %s",
		height, len(network.Genesis.State.Firms)-1, devnet.AccountsPerFirm-1, devnet.InitialBalance, devnet.Currency, consoleURL); err != nil {
		return err
	}
	processes := slices.Concat(network.Processes, network.Connectors, network.Observers)
	exits := make(chan int, len(processes))
	for index, process := range processes {
		go func() {
			<-process.Exited
			exits <- index
		}()
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case index := <-exits:
			process, kind := processes[index], "Validator"
			if firstObserver := len(processes) - len(network.Observers); index >= firstObserver {
				kind, index = "Observer", index-firstObserver
			} else if index >= len(network.Processes) {
				kind, index = "Connector", index-len(network.Processes)
			}
			if err := cli.Printf(command, map[string]any{"event": "exited", strings.ToLower(kind): index, "state": process.GetState().String()},
				"%s %d ended (%s) and is not restarted; its log is %s", kind, index, process.GetState(), process.LogPath); err != nil {
				return err
			}
		}
	}
}
