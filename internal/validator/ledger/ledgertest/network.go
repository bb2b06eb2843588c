package ledgertest

import (
	"math"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The shape of the test network.
const (
	FirmCount   = 6
	EpochRounds = 4
	// Each firm has dollar accounts from number 0, euro accounts with a credit limit, and one nearly full account.
	DollarAccountCount = 20
	FirstEuroAccount   = 100
	FullAccount        = 200
	InitialBalance     = 1000
	EuroCreditLimit    = 500
)

// The currencies of the test network.
var (
	Dollar = protocol.Currency{'U', 'S', 'D'}
	Euro   = protocol.Currency{'E', 'U', 'R'}
	Pound  = protocol.Currency{'G', 'B', 'P'}
)

// GetNetwork has one validator for each firm, with equal stake, so 4 firms hold exactly two thirds.
var GetNetwork = sync.OnceValue(func() *devnet.Network {
	spec := devnet.NewSpec(FirmCount)
	spec.Seed, spec.Parameters.EpochRounds, spec.Accounts = 1, EpochRounds, nil
	for firm := range protocol.FirmID(FirmCount) {
		spec.Validators[firm].Stake = 1000
		spec.Accounts = append(spec.Accounts,
			protocol.AccountRange{First: NewAccount(firm, 0), Count: DollarAccountCount, Currency: Dollar, Balance: InitialBalance},
			protocol.AccountRange{First: NewAccount(firm, FirstEuroAccount), Count: 5, Currency: Euro, CreditLimit: EuroCreditLimit},
		)
		if firm == 0 {
			spec.Accounts = append(spec.Accounts, protocol.AccountRange{First: NewAccount(firm, FullAccount), Count: 1, Currency: Pound, Balance: math.MaxInt64 - 10},
				protocol.AccountRange{First: NewAccount(firm, FullAccount+1), Count: 1, Currency: Pound, CreditLimit: math.MaxInt64})
		}
	}
	network, err := devnet.Generate(spec)
	if err != nil {
		panic(err)
	}
	return network
})

var NewAccount = protocol.NewAccountID

func GetTimestamp(height uint64) protocol.Time { return protocol.Time(1000 * height) }

// GetNetworkOfVersion is GetNetwork, with a genesis that starts at version.
func GetNetworkOfVersion(version protocol.Version) *devnet.Network {
	secrets := *GetNetwork()
	genesis, state := *secrets.Genesis, *secrets.Genesis.State
	state.ProtocolVersion = version
	genesis.State, genesis.StateHash, secrets.Genesis = &state, state.Hash(), &genesis
	return &secrets
}

// AgentFirm is the firm that buildAppointment makes the settlement agent.
const AgentFirm = 5
