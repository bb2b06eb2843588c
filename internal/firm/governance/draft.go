package governance

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/launch"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// Draft collects actions and predicts the registry after them. It assigns new IDs, and finds common
// mistakes before firms spend time on approvals. The ledger alone decides the real result.
type Draft struct {
	NetworkName string
	Registry    client.Registry
	Actions     []protocol.Action
}

// NewDraft returns a draft without actions, based on a copy of registry.
func NewDraft(networkName string, registry *client.Registry) *Draft {
	draft := &Draft{NetworkName: networkName, Registry: *registry}
	draft.Registry.Firms, draft.Registry.Validators = slices.Clone(registry.Firms), slices.Clone(registry.Validators)
	return draft
}

// FindFirm returns the member with the given ID, or nil.
func FindFirm(registry *client.Registry, id protocol.FirmID) *client.RegistryFirm {
	if index := slices.IndexFunc(registry.Firms, func(firm client.RegistryFirm) bool { return firm.ID == id }); index >= 0 {
		return &registry.Firms[index]
	}
	return nil
}

// FindReplacedValidator returns the registered validator whose keys registration replaces, or nil.
func FindReplacedValidator(registry *client.Registry, registration *keys.RegistrationFile) *client.RegistryValidator {
	for index := range registry.Validators {
		if registration.FindRotation(registry.Validators[index].Keys.Signing) != nil {
			return &registry.Validators[index]
		}
	}
	return nil
}

func buildSnapshot(registry *client.Registry) *protocol.Snapshot {
	snapshot := &protocol.Snapshot{Beacon: registry.Beacon}
	for _, validator := range registry.Validators {
		snapshot.Validators = append(snapshot.Validators, validator.Validator)
	}
	return snapshot
}

// Add appends action. It sets the ID of a new firm or validator.
func (d *Draft) Add(action protocol.Action) error {
	if version := d.Registry.ProtocolVersion; action.Type > version.Rules().LastActionType {
		return fmt.Errorf("%s: the network runs protocol version %s, which lacks this action; see 'dovetail governance propose-activation --help'", action.Type, version)
	}
	if err := d.apply(&action); err != nil {
		return fmt.Errorf("%s: %w", action.Type, err)
	}
	d.Actions = append(d.Actions, action)
	return nil
}

// AddMember appends the actions that admit member and its validators.
func (d *Draft) AddMember(member *launch.Member) error {
	if len(member.Accounts) > 0 {
		return fmt.Errorf("the member file of firm %q lists accounts; a firm that joins later opens them after its admission", member.Name)
	}
	firm := d.Registry.NextFirm
	err := d.Add(protocol.Action{Type: protocol.ActionAdmitFirm, Name: member.Name, FirmKeys: member.Keys})
	for _, validator := range member.Validators {
		err = cmp.Or(err, d.Add(protocol.Action{
			Type: protocol.ActionAddValidator, Firm: firm, Stake: validator.Stake,
			Keys: validator.Keys, Possession: validator.Possession, Address: validator.Address,
		}))
	}
	return err
}

func (d *Draft) checkFirm(id protocol.FirmID) error {
	if FindFirm(&d.Registry, id) == nil {
		return fmt.Errorf("firm %d is not a member", id)
	}
	return nil
}

func (d *Draft) apply(action *protocol.Action) error {
	registry := &d.Registry
	switch action.Type {
	case protocol.ActionAdmitFirm:
		action.Firm = registry.NextFirm
		registry.NextFirm++
		registry.Firms = append(registry.Firms, client.RegistryFirm{Firm: protocol.Firm{ID: action.Firm, Name: action.Name, Keys: action.FirmKeys}})
	case protocol.ActionRemoveFirm:
		if err := d.checkFirm(action.Firm); err != nil {
			return err
		}
		registry.Firms = slices.DeleteFunc(registry.Firms, func(firm client.RegistryFirm) bool { return firm.ID == action.Firm })
		registry.Validators = slices.DeleteFunc(registry.Validators, func(validator client.RegistryValidator) bool { return validator.Firm == action.Firm })
	case protocol.ActionAddValidator:
		if err := cmp.Or(d.checkFirm(action.Firm), protocol.CheckAddress(action.Address), verify.CheckRegistration(d.NetworkName, &action.Keys, action.Possession)); err != nil {
			return err
		}
		action.Validator = registry.NextValidator
		registry.NextValidator++
		validator := protocol.Validator{ID: action.Validator, Firm: action.Firm, Stake: action.Stake, Keys: action.Keys}
		registry.Validators = append(registry.Validators, client.RegistryValidator{Validator: validator, Address: action.Address})
	case protocol.ActionRemoveValidator, protocol.ActionSetStake:
		index := slices.IndexFunc(registry.Validators, func(validator client.RegistryValidator) bool { return validator.ID == action.Validator })
		if index < 0 {
			return fmt.Errorf("validator %d is not registered", action.Validator)
		}
		if registry.Validators[index].Stake = action.Stake; action.Type == protocol.ActionRemoveValidator {
			registry.Validators = slices.Delete(registry.Validators, index, index+1)
		}
	case protocol.ActionSetBeaconKey:
		registry.Beacon = action.Beacon
		return verify.CheckBeaconKey(&action.Beacon)
	case protocol.ActionFund, protocol.ActionDefund, protocol.ActionSetCreditLimit:
		if action.Amount < 0 || action.Amount == 0 && action.Type != protocol.ActionSetCreditLimit {
			return fmt.Errorf("%w, got %d", protocol.ErrInvalidAmount, action.Amount)
		}
	case protocol.ActionSetSettlementAgent:
		return d.setSettlementAgent(action.Agent)
	case protocol.ActionRemoveSettlementAgent:
		if !d.removeSettlementAgent(action.Currency) {
			return fmt.Errorf("%s has no settlement agent", action.Currency)
		}
	case protocol.ActionAddSupervisor:
		return d.addSupervisor(protocol.Supervisor{Name: action.Name, PublicKey: action.SupervisorKey})
	case protocol.ActionRemoveSupervisor:
		index := d.findSupervisorIndex(action.SupervisorKey)
		if index < 0 {
			return fmt.Errorf("key %s is no supervisor's; 'dovetail firm list' shows them", action.SupervisorKey)
		}
		registry.Supervisors = slices.Concat(registry.Supervisors[:index], registry.Supervisors[index+1:])
	case protocol.ActionSetAllowance:
		return cmp.Or(d.checkFirm(action.Firm), action.Allowance.Validate())
	case protocol.ActionSetBlockLimits:
		return action.BlockLimits.Validate()
	case protocol.ActionSetRoundInterval:
		return protocol.CheckRoundInterval(action.RoundIntervalMillis)
	case protocol.ActionSuspendFirm, protocol.ActionResumeFirm:
		return d.checkFirm(action.Firm)
	}
	return nil
}

func (d *Draft) setSettlementAgent(agent *protocol.SettlementAgent) error {
	if err := cmp.Or(d.checkFirm(agent.Firm), agent.Validate()); err != nil {
		return err
	}
	if !slices.Contains(FindFirm(&d.Registry, agent.Firm).Keys, protocol.FirmKey{Role: protocol.RolePayment, PublicKey: agent.PublicKey}) {
		return fmt.Errorf("key %s is not a current payment key of firm %d; 'dovetail firm list --json' shows the keys", agent.PublicKey, agent.Firm)
	}
	d.removeSettlementAgent(agent.Currency)
	d.Registry.SettlementAgents = append(d.Registry.SettlementAgents, *agent)
	return nil
}

// removeSettlementAgent reports whether currency had an agent.
func (d *Draft) removeSettlementAgent(currency protocol.Currency) bool {
	agents := d.Registry.SettlementAgents
	d.Registry.SettlementAgents = slices.DeleteFunc(slices.Clone(agents), func(agent protocol.SettlementAgent) bool { return agent.Currency == currency })
	return len(d.Registry.SettlementAgents) < len(agents)
}

func (d *Draft) findSupervisorIndex(key protocol.PublicKey) int {
	return slices.IndexFunc(d.Registry.Supervisors, func(supervisor protocol.Supervisor) bool { return supervisor.PublicKey == key })
}

func (d *Draft) addSupervisor(supervisor protocol.Supervisor) error {
	key := supervisor.PublicKey
	isFirmKey := slices.ContainsFunc(d.Registry.Firms, func(firm client.RegistryFirm) bool {
		return slices.ContainsFunc(firm.Keys, func(other protocol.FirmKey) bool { return other.PublicKey == key })
	})
	switch length := len(supervisor.Name); {
	case length == 0 || length > protocol.MaxNameBytes:
		return fmt.Errorf("name has %d bytes, expected 1 to %d", length, protocol.MaxNameBytes)
	case isFirmKey || d.findSupervisorIndex(key) >= 0:
		return fmt.Errorf("key %s is already registered; a supervisor needs its own, from 'dovetail keys generate'", key)
	case len(d.Registry.Supervisors) >= protocol.MaxSupervisors:
		return fmt.Errorf("the registry has the limit of %d supervisors", protocol.MaxSupervisors)
	}
	d.Registry.Supervisors = append(slices.Clip(d.Registry.Supervisors), supervisor)
	return verify.CheckFirmKey(protocol.FirmKey{Role: protocol.RoleAccess, PublicKey: key})
}

// CheckSnapshot checks the stake table after all actions, including the bounds of the beacon key.
func (d *Draft) CheckSnapshot() error { return verify.CheckSnapshot(buildSnapshot(&d.Registry)) }
