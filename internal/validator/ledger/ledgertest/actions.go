package ledgertest

import (
	"crypto/ed25519"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func BuildAllowanceChange(firm protocol.FirmID, rate, burst uint32) protocol.Action {
	return protocol.Action{Type: protocol.ActionSetAllowance, Firm: firm, Allowance: protocol.Allowance{TransfersPerSecond: rate, Burst: burst}}
}

func BuildLimitChange(byteCount, batchCount uint32) protocol.Action {
	return protocol.Action{Type: protocol.ActionSetBlockLimits, BlockLimits: protocol.BlockLimits{Bytes: byteCount, BatchCount: batchCount}}
}

func BuildIntervalChange(millis uint32) protocol.Action {
	return protocol.Action{Type: protocol.ActionSetRoundInterval, RoundIntervalMillis: millis}
}

// MaxFirmWork is the work limit of protocol version 1.
const MaxFirmWork = 1000

func (b *Builder) GenerateValidator() *keys.Validator {
	validator, err := keys.GenerateValidator(b.Source)
	require.NoError(b.T, err)
	return validator
}

func (b *Builder) GenerateFirmKey(role protocol.KeyRole) (ed25519.PrivateKey, protocol.FirmKey) {
	key, err := keys.GenerateSigner(b.Source)
	require.NoError(b.T, err)
	return key, protocol.FirmKey{Role: role, PublicKey: keys.GetPublicKey(key)}
}

func GetFirmKey(role protocol.KeyRole, key ed25519.PrivateKey) protocol.FirmKey {
	return protocol.FirmKey{Role: role, PublicKey: keys.GetPublicKey(key)}
}

func BuildRotation(id protocol.ValidatorID, validator *keys.Validator) protocol.Action {
	registration := validator.BuildRegistration(GetNetwork().Genesis.Parameters.NetworkName)
	return protocol.Action{Type: protocol.ActionRotateValidatorKeys, Validator: id, Keys: registration.Keys, Possession: registration.Possession}
}

func BuildAddition(firm protocol.FirmID, stake uint64, validator *keys.Validator) protocol.Action {
	action := BuildRotation(FirmCount, validator)
	action.Type, action.Firm, action.Stake, action.Address = protocol.ActionAddValidator, firm, stake, "validator.example:7000"
	return action
}

func (b *Builder) BuildBeaconChange(stakes map[protocol.FirmID]uint64) protocol.Action {
	beacon, _, err := devnet.DealBeaconKey(stakes, b.Source)
	require.NoError(b.T, err)
	return protocol.Action{Type: protocol.ActionSetBeaconKey, Beacon: beacon}
}

func BuildAdjustment(actionType protocol.ActionType, account protocol.AccountID, amount protocol.Amount) protocol.Action {
	return protocol.Action{Type: actionType, Account: account, Currency: Dollar, Amount: amount}
}

func BuildOpening(first protocol.AccountID, count uint32) protocol.Action {
	return protocol.Action{Type: protocol.ActionOpenAccounts, Account: first, Count: count, Currency: Dollar}
}

func BuildKeyAction(actionType protocol.ActionType, key protocol.FirmKey) protocol.Action {
	return protocol.Action{Type: actionType, Key: key}
}

func (b *Builder) BuildProvenAddition(firm protocol.FirmID, role protocol.KeyRole, secret ed25519.PrivateKey) protocol.Action {
	key := GetFirmKey(role, secret)
	return protocol.Action{Type: protocol.ActionAddProvenKey, Key: key, KeyProof: signature.Sign(secret, b.NetworkHash.DigestKeyPossession(firm, key))}
}

// BuildReplacement returns new keys for the validator id, with a registration made for the validator intended.
func (b *Builder) BuildReplacement(id, intended protocol.ValidatorID) (protocol.Action, *keys.Validator) {
	validator, file, err := keys.GenerateRegistration(b.Source, b.Secrets.Genesis.Parameters.NetworkName, b.chain.Head().Registry.Validators[intended].Keys.Signing)
	require.NoError(b.T, err)
	return protocol.Action{Type: protocol.ActionReplaceValidatorKeys, Validator: id, Keys: file.Keys, Rotation: &file.Rotations[0].Proof}, validator
}

// BuildValidRotation rotates the keys of firm's only validator.
func (b *Builder) BuildValidRotation(firm protocol.FirmID) *protocol.Transaction {
	action, _ := b.BuildReplacement(protocol.ValidatorID(firm), protocol.ValidatorID(firm))
	return b.BuildAdministration(firm, action)
}

func BuildClosure(first protocol.AccountID, count uint32) protocol.Action {
	return protocol.Action{Type: protocol.ActionCloseAccounts, Account: first, Count: count}
}

func (b *Builder) GenerateTransportKey() (ed25519.PrivateKey, protocol.PublicKey) {
	signer := require.Value(keys.GenerateSigner(b.Source))
	public, _ := x25519.EdPublicKeyToX25519([]byte(signer[ed25519.SeedSize:]))
	return signer, protocol.PublicKey(public)
}
