package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/governance"
	"github.com/dovetail-clearing/dovetail/internal/firm/launch"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const actionSyntax = `Each --action is one of the following. Amounts are in minor units.

  admit_firm file=MEMBER_FILE
  remove_firm firm=ID
  suspend_firm firm=ID
  resume_firm firm=ID
  add_validator firm=ID stake=N address=HOST:PORT file=REGISTRATION_FILE
  remove_validator validator=ID
  set_stake validator=ID stake=N
  set_beacon_key file=BEACON_KEY_FILE
  set_block_limits bytes=N batch_count=N
  set_round_interval round_interval_ms=N
  set_allowance firm=ID transfers_per_s=N burst=N
  fund account=ID currency=XXX amount=N
  defund account=ID currency=XXX amount=N
  set_credit_limit account=ID currency=XXX amount=N
  set_settlement_agent currency=XXX firm=ID key=PAYMENT_PUBLIC_KEY max_amount=N daily_limit=N
  remove_settlement_agent currency=XXX
  add_supervisor name=NAME key=PUBLIC_KEY
  remove_supervisor key=PUBLIC_KEY`

// registryCommandTimeout is the default of --timeout for governance and administration.
const registryCommandTimeout = time.Minute

// queryError is the error of a query of queryLedger.
type queryError struct{ error }

func (e queryError) Unwrap() error { return e.error }

// queryLedger runs query, which may be a method expression of client.Client, within --timeout.
func queryLedger[T any](command *cobra.Command, connection *cli.Connection, query func(*client.Client, context.Context) (*T, error)) (*T, error) {
	ledger, err := connection.NewClient()
	if err != nil {
		return nil, err
	}
	defer ledger.Close()
	ctx, cancel := connection.NewContext(command)
	defer cancel()
	result, err := query(ledger, ctx)
	if err != nil {
		return nil, queryError{err}
	}
	return result, nil
}

// draftFlags describe changes to a network's current registry.
type draftFlags struct {
	connection cli.Connection
	actions    []string
}

func (f *draftFlags) addFlags(command *cobra.Command) {
	f.connection.Timeout = registryCommandTimeout
	f.connection.AddFlags(command)
	command.Flags().StringArrayVar(&f.actions, "action", nil, "one `action`; repeat the flag for several")
}

func (f *draftFlags) buildDraft(command *cobra.Command) (*governance.Draft, protocol.Network, error) {
	genesis, err := f.connection.ReadGenesis()
	if err != nil {
		return nil, protocol.Network{}, err
	}
	registry, err := queryLedger(command, &f.connection, (*client.Client).GetRegistry)
	if err != nil {
		return nil, protocol.Network{}, err
	}
	draft := governance.NewDraft(genesis.Parameters.NetworkName, registry)
	for _, text := range f.actions {
		if err := addAction(draft, text); err != nil {
			return nil, protocol.Network{}, fmt.Errorf("--action %q: %w", text, err)
		}
	}
	return draft, genesis.Hash(), nil
}

func addAction(draft *governance.Draft, text string) error {
	action, path, err := parseAction(text)
	if err != nil {
		return err
	}
	switch action.Type {
	case protocol.ActionAdmitFirm:
		member, err := launch.ReadMember(draft.NetworkName, path)
		if err != nil {
			return err
		}
		return draft.AddMember(member)
	case protocol.ActionAddValidator:
		registration, err := inputfile.ReadPublicFile(path, keys.ParseRegistration)
		if err != nil {
			return err
		}
		if owner := governance.FindReplacedValidator(&draft.Registry, registration); owner != nil {
			return fmt.Errorf("%s is for the key directory of validator %d; a new validator needs its own", path, owner.ID)
		}
		action.Keys, action.Possession = registration.Keys, registration.Possession
	case protocol.ActionSetBeaconKey:
		if action.Beacon, err = inputfile.ReadPublicFile(path, governance.ParseBeaconKey); err != nil {
			return err
		}
	}
	return draft.Add(action)
}

// parseAction decodes one line of actionSyntax. path is the value of its file field, if it has one.
func parseAction(text string) (action protocol.Action, path string, err error) {
	typeName, fieldText, _ := strings.Cut(strings.TrimSpace(text), " ")
	if err := action.Type.UnmarshalText([]byte(typeName)); err != nil || !action.Type.NeedsGovernance() {
		return action, "", fmt.Errorf("%q is not a governance action; --help lists them", typeName)
	}
	fields := cli.NewFields(fieldText)
	switch action.Type {
	case protocol.ActionAdmitFirm, protocol.ActionSetBeaconKey:
		fields.Parse("file", &path)
	case protocol.ActionRemoveFirm, protocol.ActionSuspendFirm, protocol.ActionResumeFirm:
		fields.Parse("firm", &action.Firm)
	case protocol.ActionAddValidator:
		fields.Parse("firm", &action.Firm)
		fields.Parse("stake", &action.Stake)
		fields.Parse("address", &action.Address)
		fields.Parse("file", &path)
	case protocol.ActionRemoveValidator:
		fields.Parse("validator", &action.Validator)
	case protocol.ActionSetStake:
		fields.Parse("validator", &action.Validator)
		fields.Parse("stake", &action.Stake)
	case protocol.ActionSetSettlementAgent:
		action.Agent = new(protocol.SettlementAgent)
		fields.Parse("currency", &action.Agent.Currency)
		fields.Parse("firm", &action.Agent.Firm)
		fields.Parse("key", &action.Agent.PublicKey)
		fields.Parse("max_amount", &action.Agent.MaxAmount)
		fields.Parse("daily_limit", &action.Agent.DailyLimit)
	case protocol.ActionRemoveSettlementAgent:
		fields.Parse("currency", &action.Currency)
	case protocol.ActionAddSupervisor:
		fields.Parse("name", &action.Name)
		fields.Parse("key", &action.SupervisorKey)
	case protocol.ActionRemoveSupervisor:
		fields.Parse("key", &action.SupervisorKey)
	case protocol.ActionSetAllowance:
		fields.Parse("firm", &action.Firm)
		fields.Parse("transfers_per_s", &action.Allowance.TransfersPerSecond)
		fields.Parse("burst", &action.Allowance.Burst)
	case protocol.ActionSetBlockLimits:
		fields.Parse("bytes", &action.BlockLimits.Bytes)
		fields.Parse("batch_count", &action.BlockLimits.BatchCount)
	case protocol.ActionSetRoundInterval:
		fields.Parse("round_interval_ms", &action.RoundIntervalMillis)
	case protocol.ActionFund, protocol.ActionDefund, protocol.ActionSetCreditLimit:
		fields.Parse("account", &action.Account)
		fields.Parse("currency", &action.Currency)
		fields.Parse("amount", &action.Amount)
	}
	return action, path, fields.Finish()
}
