package main

import (
	"context"
	"fmt"
	"io"
	"os/exec"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/fleet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// fleetRotation holds the flags of rotate-keys.
type fleetRotation struct {
	fleetSession
	rotation       fleet.Rotation
	installProgram string
}

func newFleetRotateKeysCommand() *cobra.Command {
	var flags fleetRotation
	command := &cobra.Command{
		Use:   "rotate-keys [NAME...]",
		Short: "Replace the keys of all validators, or of the named ones, without stopping them",
		Long: `Replace the keys of all validators, or of the named ones, which must be healthy.

It adds a key set to each one's key directory in --firm-dir, and runs 'PROGRAM NAME HOST FILE...' to copy
the new files into the key directory on its host. Once all are installed, it registers one key set in each
block. They take effect from the second next epoch. No key is replaced or deleted.

After a failure, run the same command again. For the next rotation, use a new --out.`,
		Example: "  dovetail fleet rotate-keys " + fleetExampleFlags + " \\\n      --firm 3 --firm-dir acme --key acme/administration.pem --out rotation-1 --install ./install-keys",
		RunE:    flags.run,
	}
	flags.addFlags(command, "the validators are healthy")
	flags.connection.AddKeyFlag(command, protocol.RoleAdministration)
	command.Flags().Uint16Var((*uint16)(&flags.rotation.Firm), "firm", 0, "`ID` of the firm that signs")
	command.Flags().StringVar(&flags.rotation.FirmDirectory, "firm-dir", "", "the firm's private `directory`, with the validators' current keys")
	command.Flags().StringVar(&flags.rotation.RegistrationDirectory, "out", "", "`directory` for the registration files of this rotation")
	command.Flags().StringVar(&flags.installProgram, "install", "", "`program` that copies key files to a host, and exits with 0 once the validator can read them")
	cli.RequireFlags(command, "firm", "firm-dir", "key", "out", "install")
	return command
}

func (f *fleetRotation) run(command *cobra.Command, names []string) error {
	validators, err := f.open(names)
	if err != nil {
		return err
	}
	if len(names) == 0 {
		validators = f.inventory.ListValidators()
	}
	if _, err := exec.LookPath(f.installProgram); err != nil {
		return fmt.Errorf("--install: %w", err)
	}
	genesis, err := f.connection.ReadGenesis()
	if err != nil {
		return err
	}
	f.connection.Timeout = registryCommandTimeout
	ledger, err := f.connection.NewSigningClient(f.rotation.Firm, protocol.RoleAdministration)
	if err != nil {
		return err
	}
	defer ledger.Close()
	statuses, err := f.waitUntilHealthy(command.Context(), validators)
	if err != nil {
		return err
	}
	for _, status := range statuses {
		f.connection.MinHeight = max(f.connection.MinHeight, status.Height)
	}
	registry, err := queryLedger(command, &f.connection, (*client.Client).GetRegistry)
	if err != nil {
		return err
	}
	rules, err := queryRules(command, &f.connection)
	if err != nil {
		return err
	}
	f.rotation.Parameters = &genesis.Parameters
	f.rotation.InstallKeys = func(ctx context.Context, validator *fleet.Node, paths []string) error {
		install := exec.CommandContext(ctx, f.installProgram, append([]string{validator.Name, validator.Host}, paths...)...)
		install.Stdout, install.Stderr = command.ErrOrStderr(), command.ErrOrStderr()
		return install.Run()
	}
	f.rotation.RegisterKeys = func(ctx context.Context, validator *protocol.Validator, registration *keys.RegistrationFile) (uint64, error) {
		ctx, cancel := context.WithTimeout(ctx, registryCommandTimeout)
		defer cancel()
		payload := codec.Encode(&protocol.Administration{Actions: []protocol.Action{buildRotationAction(rules, validator, registration)}})
		outcome, err := ledger.SendOperation(ctx, protocol.Operation{ID: client.NewTransferID(), Kind: protocol.OperationAdministration, Payload: payload})
		return outcome.Position.Height, err
	}
	err = f.rotation.Run(command.Context(), validators, statuses, registry, func(result fleet.RotationResult) {
		// cli.Execute reports a failed write.
		_ = cli.Print(command, result, func(output io.Writer) {
			verb := "registered"
			if result.WasRegistered {
				verb = "already has"
			}
			fmt.Fprintf(output, "%s: validator %d %s signing key %s; its old keys are unused from height %d\n",
				result.Name, result.Validator, verb, result.SigningKey, result.FirstHeight)
		})
	})
	return sendState{advice: "run the same command again"}.classifyError(err)
}
