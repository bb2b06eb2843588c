package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func newFirmCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "firm",
		Short: "Manage a firm's own accounts, keys and validators",
		Long:  "Manage a firm's own accounts, keys and validators. Each change is signed with the firm's\nadministration key, and needs no other firm.",
		Example: `  dovetail firm list --devnet devnet
  dovetail firm open-accounts --devnet devnet --firm 1 --first 500 --count 10 --currency EUR`,
	}
	command.AddCommand(newFirmListCommand(), newOpenAccountsCommand(), newCloseAccountsCommand(), newSetAddressCommand(), newSetEncryptionKeyCommand(), newRotateValidatorKeysCommand())
	command.AddCommand(newSetInstantPaymentsCommand())
	command.AddCommand(newFirmKeyCommands()...)
	command.AddCommand(newFirmReportCommand())
	return command
}

// operationFlags are the flags of a command that submits one operation.
type operationFlags struct {
	connection cli.Connection
	firm       uint16
	id         protocol.TransferID
	state      sendState
}

// addFlags requires that command has its RunE.
func (f *operationFlags) addFlags(command *cobra.Command) {
	f.connection.Timeout = registryCommandTimeout
	f.connection.AddFlags(command)
	f.connection.AddKeyFlag(command, protocol.RoleAdministration)
	command.Flags().Uint16Var(&f.firm, "firm", 0, "`ID` of the firm that signs")
	f.id = client.NewTransferID()
	addTextFlag(command, "id", &f.id, "operation `UUID`; the same ID returns the first result (default: random)")
	cli.RequireFlags(command, "firm")
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		f.state = sendState{mayHaveEffect: command.Flags().Changed("id"), advice: fmt.Sprintf("run the command again with --id %s to get the result", f.id)}
		err := run(command, arguments)
		if failure, hasOutcome := errors.AsType[*client.OutcomeError](err); hasOutcome && !failure.Outcome.HasPosition() && f.state.isFinal(&failure.Outcome) {
			return err // a refused operation has status 1
		}
		if client.GetCode(err) == client.CodeUnauthenticated {
			f.state.advice += ", and with a current --access-key if the operation revokes this one"
		}
		return f.state.classifyError(err)
	}
}

func addTextFlag(command *cobra.Command, name string, value encoding.TextUnmarshaler, usage string) {
	command.Flags().Func(name, usage, func(text string) error { return value.UnmarshalText([]byte(text)) })
}

func (f *operationFlags) sendOperation(command *cobra.Command, kind protocol.OperationKind, payload []byte) error {
	return f.sendNumberedOperation(command, 0, kind, payload)
}

// sendNumberedOperation sends the operation at index among those of one command. The first has --id, and the others have IDs that
// derive from it, so that a repeated command gives each operation the same ID.
func (f *operationFlags) sendNumberedOperation(command *cobra.Command, index uint32, kind protocol.OperationKind, payload []byte) error {
	id := f.id
	if index > 0 {
		digest := protocol.Network{}.Digest("command-operation-id", f.id[:], binary.BigEndian.AppendUint32(nil, index))
		id = protocol.TransferID(digest[:len(id)])
	}
	ledger, err := f.connection.NewSigningClient(protocol.FirmID(f.firm), protocol.RoleAdministration)
	if err != nil {
		return err
	}
	defer ledger.Close()
	ctx, cancel := f.connection.NewContext(command)
	defer cancel()
	if index == 0 {
		printSendingID(command, "an operation", id)
	}
	outcome, err := ledger.SendOperation(ctx, protocol.Operation{ID: id, Kind: kind, Payload: payload})
	if !outcome.HasPosition() {
		return err
	}
	return cmp.Or(err, f.printOutcome(command, &outcome))
}

func (f *operationFlags) sendActions(command *cobra.Command, actions ...protocol.Action) error {
	return f.sendOperation(command, protocol.OperationAdministration, codec.Encode(&protocol.Administration{Actions: actions}))
}

func (f *operationFlags) printOutcome(command *cobra.Command, outcome *client.Outcome) error {
	f.state.mayHaveEffect = true
	err := cli.Printf(command, outcome, "Operation %s: %s at height %d, index %d", outcome.ID, outcome.Result, outcome.Position.Height, outcome.Position.Index)
	if err != nil {
		return fmt.Errorf("write the outcome: %w", err)
	}
	return nil
}

// printEarlierOutcome answers a repeated command whose operation cannot be built again, because it has settled.
func (f *operationFlags) printEarlierOutcome(command *cobra.Command) error {
	record, err := queryLedger(command, &f.connection, func(ledger *client.Client, ctx context.Context) (*client.TransferRecord, error) {
		return ledger.GetTransfer(ctx, protocol.TransferKey{Firm: protocol.FirmID(f.firm), ID: f.id})
	})
	if client.GetCode(err) == client.CodeNotFound {
		return cli.MarkNoEffect(fmt.Errorf("the change is in the registry already, but not by operation %s", f.id))
	}
	if err != nil {
		return fmt.Errorf("the change is in the registry already; read operation %s: %w", f.id, err)
	}
	if record.Status != client.StatusSettled || record.Transfer != nil {
		return cli.MarkNoEffect(fmt.Errorf("the change is in the registry already, but %s is not a settled operation", f.id))
	}
	return f.printOutcome(command, &client.Outcome{Firm: record.Firm, ID: record.ID, Status: record.Status, Result: record.Result, Position: record.Position})
}

// findAppliedProposal returns the outcome of the operation with --id if it has applied proposal, and otherwise nil. The approvals
// that are valid may have changed since, so sending it again could have other content. mayBePending reports that an earlier run's
// operation with --id can still apply it.
func (f *operationFlags) findAppliedProposal(command *cobra.Command, proposal *protocol.Proposal) (outcome *client.Outcome, mayBePending bool, err error) {
	if !command.Flags().Changed("id") {
		return nil, false, nil
	}
	outcome, err = queryLedger(command, &f.connection, func(ledger *client.Client, ctx context.Context) (*client.Outcome, error) {
		// The ID is read at or above the registry's height, so its operation cannot have used a sequence number unnoticed.
		registry, err := ledger.GetRegistry(ctx)
		if err != nil {
			return nil, err
		}
		key := protocol.TransferKey{Firm: protocol.FirmID(f.firm), ID: f.id}
		record, err := ledger.GetTransfer(ctx, key)
		if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && problem.Code == client.CodeNotFound {
			mayBePending = registry.GovernanceSequence <= proposal.Sequence && problem.LedgerTime <= proposal.Expiry
		} else {
			mayBePending = err != nil || record.Status != client.StatusSettled && record.Status != client.StatusRejected
		}
		if code := client.GetCode(err); code == client.CodeNotFound || code == client.CodeForbidden || err == nil && record.Status != client.StatusSettled {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		for query := (client.ListQuery{FromHeight: record.Position.Height}); ; {
			page, err := ledger.ListProposals(ctx, query)
			if err != nil {
				return nil, err
			}
			for _, applied := range page.Proposals {
				if applied.Position == record.Position && bytes.Equal(codec.Encode(&applied.Proposal), codec.Encode(proposal)) {
					return &client.Outcome{Firm: key.Firm, ID: key.ID, Status: record.Status, Result: record.Result, Position: record.Position}, nil
				}
			}
			if count := len(page.Proposals); !page.HasMore || count > 0 && page.Proposals[count-1].Position.Height > record.Position.Height {
				return nil, nil
			}
			query = client.ListQuery{Cursor: page.Next}
		}
	})
	return outcome, mayBePending, err
}

// queryRules returns the rules of the next block.
func queryRules(command *cobra.Command, connection *cli.Connection) (*protocol.Rules, error) {
	versions, err := queryLedger(command, connection, (*client.Client).GetVersions)
	if err != nil {
		return nil, err
	}
	if err := versions.Active.CheckSupported(); err != nil {
		return nil, err
	}
	return versions.Active.Rules(), nil
}

// newAdministrationCommand completes command with the flags and the submission of buildActions' result.
func newAdministrationCommand(command *cobra.Command, buildActions func(flags *operationFlags) ([]protocol.Action, error)) *cobra.Command {
	var flags operationFlags
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		actions, err := buildActions(&flags)
		if err != nil {
			return err
		}
		return flags.sendActions(command, actions...)
	}
	flags.addFlags(command)
	return command
}

func addValidatorFlag(command *cobra.Command, validator *protocol.ValidatorID) {
	command.Flags().Uint16Var((*uint16)(validator), "validator", 0, "`ID` of one of the firm's validators")
	cli.RequireFlags(command, "validator")
}

func newSetAddressCommand() *cobra.Command {
	action := protocol.Action{Type: protocol.ActionSetAddress}
	command := newAdministrationCommand(&cobra.Command{
		Use:     "set-address",
		Short:   "Change the address at which peers reach a validator",
		Example: "  dovetail firm set-address --devnet devnet --firm 1 --validator 1 --address 127.0.0.1:7411",
	}, func(*operationFlags) ([]protocol.Action, error) {
		return []protocol.Action{action}, cli.MarkNoEffect(protocol.CheckAddress(action.Address))
	})
	addValidatorFlag(command, &action.Validator)
	command.Flags().StringVar(&action.Address, "address", "", "UDP `host:port`")
	cli.RequireFlags(command, "address")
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
		if firm.AnswersInstantPayments {
			fmt.Fprint(output, ", answers instant payments")
		}
		fmt.Fprintln(output)
		for _, key := range firm.Keys {
			fmt.Fprintf(output, "  %-14s %s\n", key.Role, key.PublicKey)
		}
		if firm.EncryptionKey != (protocol.PublicKey{}) {
			fmt.Fprintf(output, "  %-14s %s\n", "encryption", firm.EncryptionKey)
		}
		for _, validator := range registry.Validators {
			if validator.Firm == firm.ID {
				fmt.Fprintf(output, "  validator %-4d stake %d at %q\n", validator.ID, validator.Stake, validator.Address)
			}
		}
	}
	for _, supervisor := range registry.Supervisors {
		fmt.Fprintf(output, "Supervisor %q, key %s\n", supervisor.Name, supervisor.PublicKey)
	}
	for _, change := range registry.PendingChanges {
		fmt.Fprintf(output, "Pending from epoch %d: %s\n", change.Epoch, cli.Sanitize(change.Description))
	}
}
