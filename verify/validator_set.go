package verify

import (
	"sync"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// ValidatorSet is a snapshot indexed for verification. It is immutable and safe for concurrent use.
type ValidatorSet struct {
	network    protocol.Network
	snapshot   *protocol.Snapshot
	hash       protocol.Hash
	totalStake uint64
	indexes    []int16    // by validator ID: the index in snapshot.Validators, or -1
	voteKeys   []*lazyKey // parallel to snapshot.Validators
	totalKey   func() (*bls.PublicKey, error)
	// getKeyGroups returns one element for each keyGroupSize validators.
	getKeyGroups func() []keyGroup
	// hasSummedKeys is false before the first call of SumVoteKeys.
	hasSummedKeys atomic.Bool
}

// lazyKey is a BLS key that is decompressed on first use.
type lazyKey struct {
	once sync.Once
	key  *bls.PublicKey
	err  error
}

// NewValidatorSet indexes snapshot, which must come from a trusted genesis file or be committed to by a
// certified header: its keys are not validated again. previous may be nil. The result shares the
// decompressed keys of previous, and is previous itself if the snapshots are equal.
func NewValidatorSet(network protocol.Network, snapshot *protocol.Snapshot, previous *ValidatorSet) (*ValidatorSet, error) {
	totalStake, err := checkSnapshotLayout(snapshot)
	if err != nil {
		return nil, err
	}
	hash := snapshot.Hash(network)
	if previous != nil && previous.hash == hash {
		return previous, nil
	}
	validators := snapshot.Validators
	set := &ValidatorSet{
		network:    network,
		snapshot:   snapshot,
		hash:       hash,
		totalStake: totalStake,
		indexes:    make([]int16, validators[len(validators)-1].ID+1),
		voteKeys:   make([]*lazyKey, len(validators)),
	}
	for id := range set.indexes {
		set.indexes[id] = -1
	}
	for index := range validators {
		set.indexes[validators[index].ID] = int16(index)
		set.voteKeys[index] = previous.reuseVoteKey(&validators[index])
	}
	set.totalKey = sync.OnceValues(func() (*bls.PublicKey, error) {
		return set.sumSelectedKeys(set.Validators(), func(protocol.ValidatorID) bool { return true })
	})
	set.getKeyGroups = sync.OnceValue(func() []keyGroup { return make([]keyGroup, (len(validators)+keyGroupSize-1)/keyGroupSize) })
	return set, nil
}

func (s *ValidatorSet) reuseVoteKey(validator *protocol.Validator) *lazyKey {
	if s != nil {
		if known := s.Get(validator.ID); known != nil && known.Keys.BLS == validator.Keys.BLS {
			return s.voteKeys[s.indexes[validator.ID]]
		}
	}
	return new(lazyKey)
}

// Network returns the genesis hash.
func (s *ValidatorSet) Network() protocol.Network { return s.network }

// Snapshot returns the snapshot, which the caller must not modify.
func (s *ValidatorSet) Snapshot() *protocol.Snapshot { return s.snapshot }

// Hash returns the snapshot's hash.
func (s *ValidatorSet) Hash() protocol.Hash { return s.hash }

// Validators returns the members in ascending ID order. The caller must not modify them.
func (s *ValidatorSet) Validators() []protocol.Validator { return s.snapshot.Validators }

// Len returns the number of validators.
func (s *ValidatorSet) Len() int { return len(s.snapshot.Validators) }

// TotalStake returns the sum of all stake.
func (s *ValidatorSet) TotalStake() uint64 { return s.totalStake }

// Get returns the validator with id, or nil if it is not a member.
func (s *ValidatorSet) Get(id protocol.ValidatorID) *protocol.Validator {
	if int(id) >= len(s.indexes) || s.indexes[id] < 0 {
		return nil
	}
	return &s.snapshot.Validators[s.indexes[id]]
}

func (s *ValidatorSet) requireMember(id protocol.ValidatorID) (*protocol.Validator, error) {
	if validator := s.Get(id); validator != nil {
		return validator, nil
	}
	return nil, ErrUnknownValidator.wrap("validator %d is not in snapshot %s", id, s.hash)
}

// GetVoteKey returns the decompressed BLS key of id.
func (s *ValidatorSet) GetVoteKey(id protocol.ValidatorID) (*bls.PublicKey, error) {
	validator, err := s.requireMember(id)
	if err != nil {
		return nil, err
	}
	lazy := s.voteKeys[s.indexes[id]]
	lazy.once.Do(func() {
		if lazy.key, lazy.err = bls.DecompressPublicKey(validator.Keys.BLS); lazy.err != nil {
			lazy.err = ErrInvalidKey.wrap("validator %d: %w", id, lazy.err)
		}
	})
	return lazy.key, lazy.err
}

// SumStake returns the stake of signers, all of which must be members.
func (s *ValidatorSet) SumStake(signers protocol.Bitmap) (uint64, error) {
	if err := signers.Validate(); err != nil {
		return 0, ErrMalformed.wrap("%w", err)
	}
	var stake uint64
	for id := range signers.All() {
		validator, err := s.requireMember(id)
		if err != nil {
			return 0, err
		}
		stake += validator.Stake
	}
	return stake, nil
}
