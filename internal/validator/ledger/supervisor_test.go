package ledger

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newSupervisorSecret(number byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{number}, ed25519.SeedSize))
}

func newSupervisorAddition(number byte) protocol.Action {
	return protocol.Action{Type: protocol.ActionAddSupervisor, Name: "central-bank", SupervisorKey: keys.GetPublicKey(newSupervisorSecret(number))}
}

func TestSupervisorNeedsVersion5AndGovernance(t *testing.T) {
	old := newFixtureOfVersion(t, protocol.Version4, smallLimits)
	old.RequireResult(protocol.ResultMalformedOperation, old.BuildGovernance(newSupervisorAddition(1)))

	f := newFixtureOfVersion(t, protocol.Version5, smallLimits)
	f.RequireResult(protocol.ResultActionNotPermitted, f.BuildAdministration(1, newSupervisorAddition(1)))
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(newSupervisorAddition(1)))
	key := newSupervisorAddition(1).SupervisorKey
	f.RequireResult(protocol.ResultActionNotPermitted, f.BuildAdministration(1, protocol.Action{Type: protocol.ActionRemoveSupervisor, SupervisorKey: key}))
	f.CommitUntil(f.Head().Header.Height + 2*ledgertest.EpochRounds)
	f.reopen()
	if supervisors := f.Head().Registry.Supervisors; !slices.Equal(supervisors, []protocol.Supervisor{{Name: "central-bank", PublicKey: key}}) {
		t.Errorf("the supervisors after a restart are %v, expected the one with key %s", supervisors, key)
	}
}

func TestSupervisorKeyHasNoOtherRoleAndIsNeverUsedAgain(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version5, smallLimits)
	addition := newSupervisorAddition(1)
	removal := protocol.Action{Type: protocol.ActionRemoveSupervisor, SupervisorKey: addition.SupervisorKey}
	f.RequireResult(protocol.ResultUnknownKey, f.BuildGovernance(removal))
	for expected, action := range map[protocol.Result]protocol.Action{
		protocol.ResultInvalidAction: {SupervisorKey: addition.SupervisorKey},
		protocol.ResultInvalidKey:    {Name: "small-order"},
		protocol.ResultDuplicateKey:  {Name: "firm", SupervisorKey: f.Head().Registry.Firms[0].Keys[0].PublicKey},
	} {
		action.Type = protocol.ActionAddSupervisor
		f.RequireResult(expected, f.BuildGovernance(action))
	}
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(addition))
	f.RequireResult(protocol.ResultDuplicateKey, f.BuildAdministration(1, f.BuildProvenAddition(1, protocol.RolePayment, newSupervisorSecret(1))))
	f.RequireResult(protocol.ResultSettled, f.BuildGovernance(removal))
	if f.Head().Registry.IsSupervisor(addition.SupervisorKey) {
		t.Error("the removed key is still a supervisor's")
	}
	f.RequireResult(protocol.ResultDuplicateKey, f.BuildGovernance(addition))

	for number := range byte(protocol.MaxSupervisors) {
		f.RequireResult(protocol.ResultSettled, f.BuildGovernance(newSupervisorAddition(2+number)))
	}
	f.RequireResult(protocol.ResultLimitExceeded, f.BuildGovernance(newSupervisorAddition(2+protocol.MaxSupervisors)))
}
