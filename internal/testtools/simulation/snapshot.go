package simulation

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// snapshot is one stake table with all of its secrets.
type snapshot struct {
	protocol.Snapshot
	hash       protocol.Hash
	totalStake uint64
	// members is indexed by validator, and is nil for a non-member.
	members []*protocol.Validator
	// cryptography is indexed by validator.
	cryptography []consensus.Cryptography
	// negatedKeys maps a validator to the one whose vote key it negates.
	negatedKeys map[protocol.ValidatorID]protocol.ValidatorID
	// set is nil with the model of the cryptography.
	set *verify.ValidatorSet
}

func newSnapshot(scenario *Scenario, network protocol.Network, table int) (*snapshot, error) {
	stakes := scenario.Stakes[table]
	s := &snapshot{totalStake: sumStakes(stakes), members: make([]*protocol.Validator, len(stakes))}
	firmStakes := make([]uint64, scenario.FirmCount)
	for id, stake := range stakes {
		if stake > 0 {
			firm := id % scenario.FirmCount
			s.Validators = append(s.Validators, protocol.Validator{ID: protocol.ValidatorID(id), Firm: protocol.FirmID(firm), Stake: stake})
			firmStakes[firm] += stake
		}
	}
	for index := range s.Validators {
		s.members[s.Validators[index].ID] = &s.Validators[index]
	}
	// Rounding costs each firm under one share, so with this many, over 2/3 of stake reaches the threshold.
	shareCount := 3*uint64(scenario.FirmCount) + 3
	for firm, stake := range firmStakes {
		for range stake * shareCount / s.totalStake {
			s.Beacon.ShareFirms = append(s.Beacon.ShareFirms, protocol.FirmID(firm))
		}
	}
	s.Beacon.Commitments = make([]protocol.BLSPublicKey, shareCount/3+1)
	s.negatedKeys = pairFaultyValidators(scenario)
	secret := mixBits(scenario.Seed, uint64(table))
	if scenario.UsesRealCryptography {
		return s, s.createKeys(scenario.Parameters, network, secret)
	}
	binary.BigEndian.PutUint64(s.hash[:], secret)
	for id := range stakes {
		s.cryptography = append(s.cryptography, &model{snapshot: s, parameters: &scenario.Parameters, secret: secret, id: protocol.ValidatorID(id), firm: protocol.FirmID(id % scenario.FirmCount)})
	}
	return s, nil
}

// pairFaultyValidators returns the value of snapshot.negatedKeys.
func pairFaultyValidators(scenario *Scenario) map[protocol.ValidatorID]protocol.ValidatorID {
	if !scenario.HasRelatedKeys {
		return nil
	}
	pairs := make(map[protocol.ValidatorID]protocol.ValidatorID)
	var faulty []protocol.ValidatorID
	for id, behavior := range scenario.Behaviors {
		if behavior != Honest {
			faulty = append(faulty, protocol.ValidatorID(id))
		}
	}
	for index := 1; index < len(faulty); index += 2 {
		pairs[faulty[index]] = faulty[index-1]
	}
	return pairs
}

func (s *snapshot) createKeys(parameters protocol.Parameters, network protocol.Network, secret uint64) error {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], secret)
	random := rand.NewChaCha8(seed)
	commitments, secretShares, err := bls.Deal(random, s.Beacon.Threshold(), len(s.Beacon.ShareFirms))
	if err != nil {
		return fmt.Errorf("deal beacon key: %w", err)
	}
	s.Beacon.Commitments = commitments
	directories := make([]*keys.Directory, len(s.members))
	for id, member := range s.members {
		secrets, err := keys.GenerateValidator(random)
		if err != nil {
			return fmt.Errorf("generate keys of validator %d: %w", id, err)
		}
		if original, isNegated := s.negatedKeys[protocol.ValidatorID(id)]; isNegated {
			secrets.BLS = directories[original].Validators[0].BLS.Negate()
		}
		directories[id] = keys.NewDirectory(secrets)
		if member == nil {
			continue
		}
		member.Keys = secrets.Public()
		var shares []keys.Share
		for index, firm := range s.Beacon.ShareFirms {
			if firm == member.Firm {
				shares = append(shares, keys.Share{Index: index, Secret: secretShares[index]})
			}
		}
		directories[id].AddShares(&s.Beacon, shares)
	}
	if s.set, err = verify.NewValidatorSet(network, &s.Snapshot, nil); err != nil {
		return fmt.Errorf("index snapshot: %w", err)
	}
	s.hash = s.set.Hash()
	for _, directory := range directories {
		s.cryptography = append(s.cryptography, consensus.NewKeyring(parameters, s.set, directory))
	}
	return nil
}

func (s *snapshot) getStake(id protocol.ValidatorID) uint64 {
	if int(id) >= len(s.members) || s.members[id] == nil {
		return 0
	}
	return s.members[id].Stake
}

func (s *snapshot) sumStake(ids protocol.Bitmap) (stake uint64) {
	for id := range ids.All() {
		stake += s.getStake(id)
	}
	return stake
}

// isQuorum does not call the production rule, so that a mutation of that rule is detected.
func (s *snapshot) isQuorum(stake uint64) bool { return stake > s.totalStake*2/3 }
