package devnet

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// The accounts of NewSpec: each firm has numbers 0 to AccountsPerFirm-1.
const (
	AccountsPerFirm                 = 100
	InitialBalance  protocol.Amount = 100_000_000
)

// Currency is the currency of the accounts of NewSpec.
var Currency = protocol.Currency{'U', 'S', 'D'}

const (
	maxDefaultFirms = 60
	minDefaultFirms = 2 // so that a network of one validator has a payee
	firstPeerPort   = 20000
)

// NewSpec returns a network of validatorCount validators in up to 60 firms, with funded accounts and
// skewed stake. From 4 validators on, each validator and each firm has under a third of the stake.
// The addresses are placeholders on loopback.
func NewSpec(validatorCount int) Spec {
	spec := Spec{ProtocolVersion: protocol.GetLatestVersion(), Parameters: protocol.NewParameters("devnet"), FirmCount: min(max(validatorCount, minDefaultFirms), maxDefaultFirms)}
	for index := range validatorCount {
		firm := index % spec.FirmCount
		spec.Validators = append(spec.Validators, ValidatorSpec{
			Firm: protocol.FirmID(firm),
			// A Zipf law. Its offset of 6 gives the largest of 4 validators 31%.
			Stake:   uint64(6_000_000 / (firm + 6)),
			Address: fmt.Sprintf("127.0.0.1:%d", firstPeerPort+index),
		})
	}
	for firm := range spec.FirmCount {
		spec.Accounts = append(spec.Accounts, protocol.AccountRange{
			First: protocol.NewAccountID(protocol.FirmID(firm), 0), Count: AccountsPerFirm, Currency: Currency, Balance: InitialBalance,
		})
	}
	return spec
}
