package main

import (
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/cli"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/verify"
)

func newFirmCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "firm",
		Short: "Manage a firm's own accounts, keys and validators",
		Long:  "Manage a firm's own accounts, keys and validators. Each change is signed with the firm's\nadministration key, and needs no other firm.",
		Example: `  dovetail firm list --devnet devnet
  dovetail firm open-accounts --devnet devnet --firm 1 --first 500 --count 10 --currency EUR`,
	}
	command.AddCommand(newFirmListCommand(), newOpenAccountsCommand(), newSetAddressCommand(), newRotateValidatorKeysCommand())
	command.AddCommand(newFirmKeyCommands()...)
	return command
}

// operationFlags are the flags of a command that submits one operation.
type operationFlags struct {
	connection cli.Connection
	firm       uint16
	id         protocol.TransferID
}

func (f *operationFlags) addFlags(command *cobra.Command) {
	f.connection.Timeout = registryCommandTimeout
	f.connection.AddFlags(command)
	f.connection.AddKeyFlag(command, protocol.RoleAdministration)
	command.Flags().Uint16Var(&f.firm, "firm", 0, "`ID` of the firm that signs")
	f.id = client.NewTransferID()
	addTextFlag(command, "id", &f.id, "operation `UUID`; the same ID returns the first result (default: random)")
	cli.RequireFlags(command, "firm")
}

func addTextFlag(command *cobra.Command, name string, value encoding.TextUnmarshaler, usage string) {
	command.Flags().Func(name, usage, func(text string) error { return value.UnmarshalText([]byte(text)) })
}

func (f *operationFlags) sendOperation(command *cobra.Command, kind protocol.OperationKind, payload []byte) error {
	config, err := f.connection.BuildSigningConfig(protocol.FirmID(f.firm), protocol.RoleAdministration)
	if err != nil {
		return err
	}
	ledger, err := client.New(config)
	if err != nil {
		return err
	}
	defer ledger.Close()
	ctx, cancel := f.connection.NewContext(command)
	defer cancel()
	outcome, err := ledger.SendOperation(ctx, protocol.Operation{ID: f.id, Kind: kind, Payload: payload})
	if errors.Is(err, client.ErrOutcomeUnknown) {
		return fmt.Errorf("%w; run the command again with --id %s to get the result", err, f.id)
	}
	if !outcome.HasPosition() {
		return err
	}
	return cmp.Or(cli.Printf(command, outcome, "Operation %s: %s at height %d, index %d", f.id, outcome.Result, outcome.Position.Height, outcome.Position.Index), err)
}

// newAdministrationCommand completes command with the flags and the submission of buildActions' result.
func newAdministrationCommand(command *cobra.Command, buildActions func(flags *operationFlags) ([]protocol.Action, error)) *cobra.Command {
	var flags operationFlags
	flags.addFlags(command)
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		actions, err := buildActions(&flags)
		if err != nil {
			return err
		}
		return flags.sendOperation(command, protocol.OperationAdministration, codec.Encode(&protocol.Administration{Actions: actions}))
	}
	return command
}

func newOpenAccountsCommand() *cobra.Command {
	action := protocol.Action{Type: protocol.ActionOpenAccounts}
	var first uint64
	command := newAdministrationCommand(&cobra.Command{
		Use:     "open-accounts",
		Short:   "Open consecutive accounts, with no balance and no credit",
		Example: "  # Opens F1-500 to F1-509.\n  dovetail firm open-accounts --devnet devnet --firm 1 --first 500 --count 10 --currency EUR",
	}, func(flags *operationFlags) ([]protocol.Action, error) {
		if first > protocol.MaxAccountNumber {
			return nil, fmt.Errorf("--first is %d, expected at most %d", first, uint64(protocol.MaxAccountNumber))
		}
		action.Account = protocol.NewAccountID(protocol.FirmID(flags.firm), first)
		return []protocol.Action{action}, nil
	})
	command.Flags().Uint64Var(&first, "first", 0, "`number` of the first account inside the firm")
	command.Flags().Uint32Var(&action.Count, "count", 1, "number of accounts")
	addTextFlag(command, "currency", &action.Currency, "three-letter currency `code`")
	cli.RequireFlags(command, "first", "currency")
	return command
}

// publicKeyFlag accepts a public key, so that the private key can stay in an HSM, or a key file.
type publicKeyFlag struct{ protocol.PublicKey }

func (f *publicKeyFlag) UnmarshalText(text []byte) error {
	if f.PublicKey.UnmarshalText(text) == nil {
		return nil
	}
	key, err := keys.ReadSigner(string(text))
	if err != nil {
		return fmt.Errorf("expected 64 hexadecimal digits or a key file: %w", err)
	}
	f.PublicKey = keys.GetPublicKey(key)
	return nil
}

func newFirmKeyCommands() []*cobra.Command {
	type keyFlag struct {
		name       string
		actionType protocol.ActionType
	}
	newCommand := func(command *cobra.Command, keyFlags ...keyFlag) *cobra.Command {
		var role protocol.KeyRole
		values := make([]publicKeyFlag, len(keyFlags))
		addTextFlag(command, "role", &role, "the key's `role`: payment, administration or access")
		cli.RequireFlags(command, "role")
		for index, flag := range keyFlags {
			addTextFlag(command, flag.name, &values[index], "the "+flag.name+" `key`: a public key in hexadecimal, or a key file")
			cli.RequireFlags(command, flag.name)
		}
		return newAdministrationCommand(command, func(*operationFlags) (actions []protocol.Action, _ error) {
			for index, flag := range keyFlags {
				actions = append(actions, protocol.Action{Type: flag.actionType, Key: protocol.FirmKey{Role: role, PublicKey: values[index].PublicKey}})
			}
			return actions, nil
		})
	}
	addKey, revokeKey := keyFlag{"new", protocol.ActionAddKey}, keyFlag{"old", protocol.ActionRevokeKey}
	return []*cobra.Command{
		newCommand(&cobra.Command{
			Use:     "add-key",
			Short:   "Register one more payment, administration or access key",
			Long:    "Register one more key. To rotate without downtime, add the new key, move the clients to it, and then\nrevoke the old key.",
			Example: "  dovetail keys generate payment-2.pem\n  dovetail firm add-key --devnet devnet --firm 1 --role payment --new payment-2.pem",
		}, addKey),
		newCommand(&cobra.Command{
			Use:     "revoke-key",
			Short:   "Revoke a key",
			Long:    "Revoke a key. Nothing that it signed takes a position after the revocation's, including transactions\nthat are already pending. A firm cannot revoke its last administration key.",
			Example: "  dovetail firm revoke-key --devnet devnet --firm 1 --role payment --old devnet/firms/1/payment.pem",
		}, revokeKey),
		newCommand(&cobra.Command{
			Use:     "rotate-key",
			Short:   "Add a key and revoke another in one operation",
			Example: "  dovetail firm rotate-key --devnet devnet --firm 1 --role payment \\\n      --old devnet/firms/1/payment.pem --new payment-2.pem",
		}, addKey, revokeKey),
	}
}

func addValidatorFlag(command *cobra.Command, action *protocol.Action) {
	command.Flags().Uint16Var((*uint16)(&action.Validator), "validator", 0, "`ID` of one of the firm's validators")
	cli.RequireFlags(command, "validator")
}

func newSetAddressCommand() *cobra.Command {
	action := protocol.Action{Type: protocol.ActionSetAddress}
	command := newAdministrationCommand(&cobra.Command{
		Use:     "set-address",
		Short:   "Change the address at which peers reach a validator",
		Example: "  dovetail firm set-address --devnet devnet --firm 1 --validator 1 --address 127.0.0.1:7411",
	}, func(*operationFlags) ([]protocol.Action, error) {
		return []protocol.Action{action}, protocol.CheckAddress(action.Address)
	})
	addValidatorFlag(command, &action)
	command.Flags().StringVar(&action.Address, "address", "", "UDP `host:port`")
	cli.RequireFlags(command, "address")
	return command
}

func newRotateValidatorKeysCommand() *cobra.Command {
	action := protocol.Action{Type: protocol.ActionRotateValidatorKeys}
	var registrationFile string
	command := newAdministrationCommand(&cobra.Command{
		Use:   "rotate-validator-keys",
		Short: "Replace a validator's keys, without stopping it",
		Long: `Replace a validator's keys from the second next epoch. First add the new key set to the validator's
key directory: the running validator finds it there. Keep the old key file until the change is no
longer pending in 'dovetail status'.`,
		Example: `  dovetail keys validator --key-dir devnet/firms/1/validators/1 --network devnet --out registration.json
  dovetail firm rotate-validator-keys --devnet devnet --firm 1 --validator 1 --registration registration.json`,
	}, func(flags *operationFlags) ([]protocol.Action, error) {
		genesis, err := flags.connection.ReadGenesis()
		if err != nil {
			return nil, err
		}
		registration, err := keys.ReadPublicFile(registrationFile, keys.ParseRegistration)
		if err != nil {
			return nil, err
		}
		action.Keys, action.Possession = registration.Keys, registration.Possession
		return []protocol.Action{action}, verify.CheckRegistration(genesis.Parameters.NetworkName, &registration.Keys, registration.Possession)
	})
	addValidatorFlag(command, &action)
	command.Flags().StringVar(&registrationFile, "registration", "", "registration `file`, from 'dovetail keys validator'")
	cli.RequireFlags(command, "registration")
	return command
}

func newFirmListCommand() *cobra.Command {
	connection := cli.Connection{Timeout: registryCommandTimeout}
	command := &cobra.Command{
		Use:     "list",
		Short:   "Show the registry: every firm with its keys and validators",
		Long:    "Show the registry: every firm with its keys and validators, including changes that are pending.",
		Example: "  dovetail firm list --devnet devnet",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			registry, err := queryLedger(command, &connection, (*client.Client).GetRegistry)
			if err != nil {
				return err
			}
			return cli.Print(command, registry, func(output io.Writer) { writeRegistry(output, registry) })
		},
	}
	connection.AddFlags(command)
	return command
}

func writeRegistry(output io.Writer, registry *client.Registry) {
	for _, firm := range registry.Firms {
		fmt.Fprintf(output, "Firm %d %q, stake %d", firm.ID, firm.Name, firm.Stake)
		if firm.IsSuspended {
			fmt.Fprint(output, ", suspended")
		}
		fmt.Fprintln(output)
		for _, key := range firm.Keys {
			fmt.Fprintf(output, "  %-14s %s\n", key.Role, key.PublicKey)
		}
		for _, validator := range registry.Validators {
			if validator.Firm == firm.ID {
				fmt.Fprintf(output, "  validator %-4d stake %d at %q\n", validator.ID, validator.Stake, validator.Address)
			}
		}
	}
	for _, change := range registry.PendingChanges {
		fmt.Fprintf(output, "Pending from epoch %d: %s\n", change.Epoch, cli.Sanitize(change.Description))
	}
}
