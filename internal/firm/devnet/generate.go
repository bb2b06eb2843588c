// Package devnet creates development networks, for which one dealer knows every key.
package devnet

import (
	"cmp"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/firm/dkg"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// ValidatorSpec describes one validator. Its index in Spec.Validators is its ID.
type ValidatorSpec struct {
	Firm    protocol.FirmID
	Stake   uint64
	Address string // UDP host:port
}

// Spec describes a development network.
type Spec struct {
	ProtocolVersion protocol.Version      // of height 1
	BlockLimits     *protocol.BlockLimits // of height 1, or nil for the default
	// Seed makes every key reproducible, and therefore public. With 0, the keys are random.
	Seed       uint64
	Parameters protocol.Parameters
	Validators []ValidatorSpec
	// FirmCount is needed only if the last firms run no validator.
	FirmCount int
	Accounts  []protocol.AccountRange // ascending and disjoint
}

// Firm holds one firm's secrets.
type Firm struct {
	Payment        ed25519.PrivateKey
	Administration ed25519.PrivateKey
	Access         ed25519.PrivateKey
	Shares         []keys.Share // of the genesis beacon key
}

// Network is a genesis with all of its secrets.
type Network struct {
	Genesis    *protocol.Genesis
	Validators []*keys.Validator // by ValidatorID
	Firms      []Firm            // by FirmID
}

// Generate creates the network that spec describes, in memory.
func Generate(spec Spec) (*Network, error) {
	if err := spec.validate(); err != nil {
		return nil, err
	}
	var seed protocol.Hash
	if binary.BigEndian.PutUint64(seed[:], spec.Seed); spec.Seed == 0 {
		cryptorand.Read(seed[:])
	}
	state := &protocol.GenesisState{Salt: deriveSeed(seed, "salt", 0), Accounts: slices.Clone(spec.Accounts), ProtocolVersion: spec.ProtocolVersion, BlockLimits: spec.BlockLimits}
	genesis := &protocol.Genesis{FormatVersion: protocol.FormatVersion, Parameters: spec.Parameters, State: state}
	network := &Network{Genesis: genesis}
	if err := errors.Join(network.generateValidators(&spec, seed), network.generateFirms(&spec, seed)); err != nil {
		return nil, err
	}
	beacon, shares, err := DealBeaconKey(genesis.Snapshot.SumFirmStakes(), newRandom(seed, "beacon", 0))
	if err != nil {
		return nil, err
	}
	genesis.Snapshot.Beacon = beacon
	for firm := range shares {
		network.Firms[firm].Shares = shares[firm]
	}
	genesis.StateHash = state.Hash()
	return network, nil
}

func (s *Spec) validate() error {
	if len(s.Validators) == 0 || len(s.Validators) > protocol.MaxValidators {
		return fmt.Errorf("validator count is %d, expected 1 to %d", len(s.Validators), protocol.MaxValidators)
	}
	var totalStake uint64
	for index, validator := range s.Validators {
		if validator.Stake == 0 || validator.Stake > protocol.MaxTotalStake-totalStake {
			return fmt.Errorf("validator %d has stake %d, expected at least 1 and a total of at most %d", index, validator.Stake, uint64(protocol.MaxTotalStake))
		}
		totalStake += validator.Stake
	}
	return s.Parameters.Validate()
}

func deriveSeed(seed protocol.Hash, purpose string, index int) protocol.Hash {
	return protocol.Network(seed).Digest("devnet-"+purpose, binary.BigEndian.AppendUint64(nil, uint64(index)))
}

// newRandom returns an independent stream for each (purpose, index), so that the result does not
// depend on the order in which goroutines run.
func newRandom(seed protocol.Hash, purpose string, index int) io.Reader {
	return rand.NewChaCha8(deriveSeed(seed, purpose, index))
}

func (n *Network) generateValidators(spec *Spec, seed protocol.Hash) error {
	count := len(spec.Validators)
	n.Validators = make([]*keys.Validator, count)
	n.Genesis.Snapshot.Validators = make([]protocol.Validator, count)
	n.Genesis.State.Registrations = make([]protocol.Registration, count)
	return cmp.Or(parallel.CollectErrors(count, func(index int) (err error) {
		if n.Validators[index], err = keys.GenerateValidator(newRandom(seed, "validator", index)); err != nil {
			return err
		}
		validator, registration := spec.Validators[index], n.Validators[index].BuildRegistration(spec.Parameters.NetworkName)
		n.Genesis.Snapshot.Validators[index] = protocol.Validator{ID: protocol.ValidatorID(index), Firm: validator.Firm, Stake: validator.Stake, Keys: registration.Keys}
		n.Genesis.State.Registrations[index] = protocol.Registration{Address: validator.Address, Possession: registration.Possession}
		return nil
	})...)
}

func (n *Network) generateFirms(spec *Spec, seed protocol.Hash) error {
	firmCount := spec.FirmCount
	for _, validator := range spec.Validators {
		firmCount = max(firmCount, int(validator.Firm)+1)
	}
	if firmCount > protocol.MaxFirms {
		return fmt.Errorf("firm count is %d, expected at most %d", firmCount, protocol.MaxFirms)
	}
	n.Firms = make([]Firm, firmCount)
	for index := range n.Firms {
		random := newRandom(seed, "firm", index)
		record := protocol.Firm{ID: protocol.FirmID(index), Name: fmt.Sprintf("firm-%d", index)}
		for _, role := range keys.Roles {
			key, err := keys.GenerateSigner(random)
			if err != nil {
				return err
			}
			*n.Firms[index].selectKey(role) = key
			record.Keys = append(record.Keys, protocol.FirmKey{Role: role, PublicKey: keys.GetPublicKey(key)})
		}
		n.Genesis.State.Firms = append(n.Genesis.State.Firms, record)
	}
	return nil
}

func (f *Firm) selectKey(role protocol.KeyRole) *ed25519.PrivateKey {
	switch role {
	case protocol.RolePayment:
		return &f.Payment
	case protocol.RoleAdministration:
		return &f.Administration
	default:
		return &f.Access
	}
}

// DealBeaconKey creates a beacon key for firms with the given stakes, and returns each firm's shares.
func DealBeaconKey(stakes map[protocol.FirmID]uint64, random io.Reader) (protocol.BeaconKey, map[protocol.FirmID][]keys.Share, error) {
	allocation := dkg.AllocateShares(stakes)
	commitments, shares, err := bls.Deal(random, allocation.Threshold, len(allocation.ShareFirms))
	if err != nil {
		return protocol.BeaconKey{}, nil, err
	}
	sharesByFirm := make(map[protocol.FirmID][]keys.Share)
	for index, firm := range allocation.ShareFirms {
		sharesByFirm[firm] = append(sharesByFirm[firm], keys.Share{Index: index, Secret: shares[index]})
	}
	return protocol.BeaconKey{Commitments: commitments, ShareFirms: allocation.ShareFirms}, sharesByFirm, nil
}

func (n *Network) getShares(id protocol.ValidatorID) []keys.Share {
	return n.Firms[n.Genesis.Snapshot.Validators[id].Firm].Shares
}

// BuildKeyDirectory returns the keys of one validator and its firm's shares, in memory.
func (n *Network) BuildKeyDirectory(id protocol.ValidatorID) *keys.Directory {
	directory := keys.NewDirectory(n.Validators[id])
	directory.AddShares(&n.Genesis.Snapshot.Beacon, n.getShares(id))
	return directory
}

// WriteKeyDirectory writes the keys of one validator and its firm's shares to directory.
func (n *Network) WriteKeyDirectory(directory string, id protocol.ValidatorID) error {
	if _, err := keys.WriteValidator(directory, n.Validators[id]); err != nil {
		return err
	}
	_, err := keys.WriteShares(directory, &n.Genesis.Snapshot.Beacon, n.getShares(id))
	return err
}

// WriteFirmKeys writes one firm's payment, administration and access keys to directory.
func (n *Network) WriteFirmKeys(directory string, id protocol.FirmID) error {
	for _, role := range keys.Roles {
		if err := keys.WriteSigner(keys.GetSignerPath(directory, role), *n.Firms[id].selectKey(role)); err != nil {
			return err
		}
	}
	return nil
}

// WriteGenesis writes the members' genesis file to path.
func (n *Network) WriteGenesis(path string) error {
	return keys.EnsureJSON(path, n.Genesis, keys.PublicMode)
}
