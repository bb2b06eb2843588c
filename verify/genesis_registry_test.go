package verify_test

import (
	"errors"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

func generateSmallGenesis(t *testing.T) *protocol.Genesis {
	spec := devnet.NewSpec(4)
	spec.Seed = 1
	network, err := devnet.Generate(spec)
	if err != nil {
		t.Fatal(err)
	}
	return network.Genesis
}

func TestGenesisHasTheAddressAndNameRulesOfGovernance(t *testing.T) {
	for name, edit := range map[string]func(*protocol.GenesisState){
		"no port":      func(state *protocol.GenesisState) { state.Registrations[3].Address = "validator.example" },
		"multicast":    func(state *protocol.GenesisState) { state.Registrations[0].Address = "239.1.1.1:7000" },
		"empty blocks": func(state *protocol.GenesisState) { state.BlockLimits = new(protocol.BlockLimits) },
		"block limits in version 4": func(state *protocol.GenesisState) {
			state.ProtocolVersion, state.BlockLimits = protocol.Version4, &protocol.Version4.Rules().DefaultBlockLimits
		},
		"empty name":    func(state *protocol.GenesisState) { state.Firms[1].Name = "" },
		"repeated name": func(state *protocol.GenesisState) { state.Firms[2].Name = state.Firms[0].Name },
	} {
		genesis := generateSmallGenesis(t)
		edit(genesis.State)
		genesis.StateHash = genesis.State.Hash()
		if err := verify.CheckGenesis(genesis); !errors.Is(err, verify.ErrInvalidGenesis) {
			t.Errorf("%s: error is %v, expected %v", name, err, verify.ErrInvalidGenesis)
		}
	}
}

func TestSecondEncodingOfATransportKeyIsRefused(t *testing.T) {
	keys := generateSmallGenesis(t).Snapshot.Validators[0].Keys
	keys.Transport[31] |= 0x80
	if err := verify.CheckValidatorKeys(&keys); !errors.Is(err, verify.ErrInvalidKey) {
		t.Errorf("error is %v, expected %v", err, verify.ErrInvalidKey)
	}
}
