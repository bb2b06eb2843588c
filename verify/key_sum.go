package verify

import (
	"slices"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// keyGroupSize validators share a keyGroup. The groups of 2,000 validators take at most 1.5 MB.
const keyGroupSize = 4

// keyGroup caches the sum of each subset of its validators' keys, indexed by the subset's bit mask.
type keyGroup [1 << keyGroupSize]atomic.Pointer[bls.PublicKey]

// SumVoteKeys returns the aggregate BLS key of the members in signers. Each key is decompressed once, in about 40 µs.
// From the second call on, it uses cached sums, which a receipt would not use again.
func (s *ValidatorSet) SumVoteKeys(signers protocol.Bitmap) (*bls.PublicKey, error) {
	if isFirstCall := !s.hasSummedKeys.Swap(true); isFirstCall {
		return s.sumSelectedKeys(s.Validators(), signers.Contains)
	}
	signerCount := 0
	for range signers.All() {
		signerCount++
	}
	if 2*signerCount <= s.Len() {
		return s.sumKeysByGroup(signers.Contains)
	}
	total, err := s.totalKey()
	if err != nil {
		return nil, err
	}
	absent, err := s.sumKeysByGroup(func(id protocol.ValidatorID) bool { return !signers.Contains(id) })
	if err != nil {
		return nil, err
	}
	return total.Subtract(absent), nil
}

func (s *ValidatorSet) sumKeysByGroup(isSelected func(protocol.ValidatorID) bool) (*bls.PublicKey, error) {
	groups := s.getKeyGroups()
	sums := make([]*bls.PublicKey, 0, len(groups))
	for groupIndex, members := range slices.Collect(slices.Chunk(s.Validators(), keyGroupSize)) {
		mask := 0
		for index := range members {
			if isSelected(members[index].ID) {
				mask |= 1 << index
			}
		}
		if mask == 0 {
			continue
		}
		cached := &groups[groupIndex][mask]
		if cached.Load() == nil {
			sum, err := s.sumSelectedKeys(members, isSelected)
			if err != nil {
				return nil, err
			}
			cached.Store(sum)
		}
		sums = append(sums, cached.Load())
	}
	return bls.SumPublicKeys(sums), nil
}

func (s *ValidatorSet) sumSelectedKeys(members []protocol.Validator, isSelected func(protocol.ValidatorID) bool) (*bls.PublicKey, error) {
	keys := make([]*bls.PublicKey, 0, len(members))
	for index := range members {
		if id := members[index].ID; isSelected(id) {
			key, err := s.GetVoteKey(id)
			if err != nil {
				return nil, err
			}
			keys = append(keys, key)
		}
	}
	return bls.SumPublicKeys(keys), nil
}
