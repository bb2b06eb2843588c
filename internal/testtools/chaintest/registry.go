// Package chaintest builds valid and forged chains and receipts without running consensus, for tests of
// verifiers and for the published test vectors. Everything is deterministic, so no key is secret.
package chaintest

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// DeriveKey returns the Ed25519 key whose seed is the SHA-256 of label.
func DeriveKey(label string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(label))
	return ed25519.NewKeyFromSeed(seed[:])
}

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) protocol.PublicKey {
	return protocol.PublicKey(key[ed25519.SeedSize:])
}

// Secrets are one validator's keys.
type Secrets struct {
	Signing, VRF ed25519.PrivateKey
	BLS          *bls.SecretKey
	Public       protocol.ValidatorKeys
}

// DeriveSecrets returns the keys for label.
func DeriveSecrets(label string) *Secrets {
	secrets := &Secrets{
		Signing: DeriveKey(label + " signing"),
		VRF:     DeriveKey(label + " vrf"),
		BLS:     bls.DeriveKey(sha256.Sum256([]byte(label + " bls"))),
	}
	transport := require.Value(ecdh.X25519().NewPrivateKey(DeriveKey(label + " transport").Seed()))
	secrets.Public = protocol.ValidatorKeys{
		Signing:   GetPublicKey(secrets.Signing),
		VRF:       GetPublicKey(secrets.VRF),
		Transport: protocol.PublicKey(transport.PublicKey().Bytes()),
		BLS:       secrets.BLS.PublicKey(),
	}
	return secrets
}

// Member describes one validator of a Registry.
type Member struct {
	ID    protocol.ValidatorID
	Firm  protocol.FirmID
	Stake uint64
	// KeyVersion selects the keys; a rotation increments it.
	KeyVersion int
}

// Registry is a snapshot with its secrets.
type Registry struct {
	Snapshot   *protocol.Snapshot
	Secrets    map[protocol.ValidatorID]*Secrets
	TotalStake uint64
	shares     []*bls.SecretKey
}

// NewRegistry returns the registry of members, which are in ascending ID order. beaconVersion selects
// the beacon key.
func NewRegistry(beaconVersion byte, members []Member) *Registry {
	registry := &Registry{Snapshot: new(protocol.Snapshot), Secrets: make(map[protocol.ValidatorID]*Secrets)}
	for _, member := range members {
		secrets := DeriveSecrets(fmt.Sprintf("validator %d version %d", member.ID, member.KeyVersion))
		registry.Secrets[member.ID] = secrets
		registry.TotalStake += member.Stake
		registry.Snapshot.Validators = append(registry.Snapshot.Validators, protocol.Validator{ID: member.ID, Firm: member.Firm, Stake: member.Stake, Keys: secrets.Public})
	}
	// Four shares for each firm on average, with a threshold of half, leave a wide margin to both bounds.
	beacon, firmStakes := &registry.Snapshot.Beacon, registry.Snapshot.SumFirmStakes()
	shareCount := 4 * len(firmStakes)
	var cumulativeStake uint64
	for _, firm := range slices.Sorted(maps.Keys(firmStakes)) {
		cumulativeStake += firmStakes[firm]
		for uint64(len(beacon.ShareFirms)) < cumulativeStake*uint64(shareCount)/registry.TotalStake {
			beacon.ShareFirms = append(beacon.ShareFirms, firm)
		}
	}
	var err error
	if beacon.Commitments, registry.shares, err = bls.Deal(rand.NewChaCha8([32]byte{beaconVersion}), shareCount/2, shareCount); err != nil {
		panic(err)
	}
	return registry
}

// SignWithBeacon returns the threshold signature on digest.
func (r *Registry) SignWithBeacon(digest protocol.Hash) protocol.BLSSignature {
	shares := make([]bls.SignatureShare, r.Snapshot.Beacon.Threshold())
	for index := range shares {
		shares[index] = bls.SignatureShare{Index: index, Signature: r.shares[index].Sign(digest)}
	}
	return require.Value(bls.Recover(shares))
}

// SignAggregate returns the aggregate of one signature on digest for each element of signers.
func (r *Registry) SignAggregate(digest protocol.Hash, signers ...protocol.ValidatorID) (quorum protocol.StakeQuorum) {
	var signatures []protocol.BLSSignature
	for _, id := range signers {
		quorum.Signers.Add(id)
		signatures = append(signatures, r.Secrets[id].BLS.Sign(digest))
	}
	quorum.Signature = require.Value(bls.AggregateSignatures(signatures))
	return quorum
}

// BuildGenesis returns a genesis, with State, for a registry whose IDs count up from 0.
func (r *Registry) BuildGenesis(parameters protocol.Parameters) *protocol.Genesis {
	state := &protocol.GenesisState{Salt: sha256.Sum256([]byte("genesis salt"))}
	for id := range protocol.FirmID(len(r.Snapshot.SumFirmStakes())) {
		firm := protocol.Firm{ID: id, Name: fmt.Sprintf("Firm %d", id)}
		for _, role := range []protocol.KeyRole{protocol.RolePayment, protocol.RoleAdministration} {
			firm.Keys = append(firm.Keys, protocol.FirmKey{Role: role, PublicKey: GetPublicKey(DeriveFirmKey(id, role))})
		}
		state.Firms = append(state.Firms, firm)
		state.Accounts = append(state.Accounts, protocol.AccountRange{First: protocol.NewAccountID(id, 0), Count: 10, Currency: currency, Balance: 1_000_000})
	}
	for _, validator := range r.Snapshot.Validators {
		state.Registrations = append(state.Registrations, protocol.Registration{
			Address:    fmt.Sprintf("127.0.0.1:%d", 7500+validator.ID),
			Possession: r.Secrets[validator.ID].BLS.ProvePossession(validator.Keys.DigestPossession(parameters.NetworkName)),
		})
	}
	return &protocol.Genesis{FormatVersion: protocol.FormatVersion, Parameters: parameters, Snapshot: *r.Snapshot, StateHash: state.Hash(), State: state}
}

// DeriveFirmKey returns the key of firm for role.
func DeriveFirmKey(firm protocol.FirmID, role protocol.KeyRole) ed25519.PrivateKey {
	return DeriveKey(fmt.Sprintf("firm %d %s", firm, role))
}
