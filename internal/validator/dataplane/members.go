package dataplane

import (
	"math/rand/v2"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// stakeWeightShare is the part of each shared resource that is divided by stake. The rest is divided evenly.
const stakeWeightShare = 0.75

// peer is one validator. It survives snapshot changes.
type peer struct {
	id protocol.ValidatorID
	// validator is nil outside the current snapshot, and firm is then that of the last snapshot with it.
	validator *protocol.Validator
	firm      *firm
}

type firm struct {
	id protocol.FirmID
	// weight is the firm's share. The weights of the firms in the snapshot add up to 1.
	weight     float64
	validators []*peer
}

// table holds one part's state for each validator or firm that needs any.
type table[K ~uint16, T any] struct{ elements []*T }

// obtain returns the state of id, which starts as the zero value.
func (t *table[K, T]) obtain(id K) *T {
	if missingCount := int(id) + 1 - len(t.elements); missingCount > 0 {
		t.elements = append(t.elements, make([]*T, missingCount)...)
	}
	if t.elements[id] == nil {
		t.elements[id] = new(T)
	}
	return t.elements[id]
}

type members struct {
	// self is nil while this node is not in the snapshot.
	self *peer
	// current is in snapshot order, and cumulativeStakes is parallel to it.
	current              []*peer
	cumulativeStakes     []uint64
	totalStake, maxStake uint64
	firmCount            int

	peers table[protocol.ValidatorID, peer]
	firms table[protocol.FirmID, firm]
}

func (m *members) setSnapshot(event ValidatorsChanged) {
	for _, p := range m.current {
		p.validator, p.firm.validators = nil, nil
	}
	stakes := event.Snapshot.SumFirmStakes()
	m.self, m.current, m.cumulativeStakes, m.totalStake, m.maxStake, m.firmCount = nil, nil, nil, 0, 0, len(stakes)
	for index := range event.Snapshot.Validators {
		validator := &event.Snapshot.Validators[index]
		p := m.peers.obtain(validator.ID)
		p.id, p.validator, p.firm = validator.ID, validator, m.firms.obtain(validator.Firm)
		p.firm.id, p.firm.validators = validator.Firm, append(p.firm.validators, p)
		m.totalStake, m.maxStake = m.totalStake+validator.Stake, max(m.maxStake, validator.Stake)
		m.current, m.cumulativeStakes = append(m.current, p), append(m.cumulativeStakes, m.totalStake)
	}
	for id, stake := range stakes {
		m.firms.obtain(id).weight = m.getEvenWeight() + stakeWeightShare*float64(stake)/float64(m.totalStake)
	}
	if event.IsMember {
		m.self = m.findPeer(event.Self)
	}
}

// findPeer returns nil for a validator that is not in the snapshot.
func (m *members) findPeer(id protocol.ValidatorID) *peer {
	if int(id) >= len(m.peers.elements) || m.peers.elements[id] == nil || m.peers.elements[id].validator == nil {
		return nil
	}
	return m.peers.elements[id]
}

func (m *members) getEvenWeight() float64 {
	return (1 - stakeWeightShare) / float64(max(m.firmCount, 1))
}

// getFirmWeight returns the even share for a firm without stake.
func (m *members) getFirmWeight(id protocol.FirmID) float64 {
	if known := m.firms.obtain(id); len(known.validators) > 0 {
		return known.weight
	}
	return m.getEvenWeight()
}

func (m *members) isQuorum(stake uint64) bool { return 3*stake > 2*m.totalStake }

// drawOtherPeer draws by stake. This validator must be a member, and not the only one.
func (m *members) drawOtherPeer(random *rand.Rand) *peer {
	for {
		index, _ := slices.BinarySearch(m.cumulativeStakes, random.Uint64N(m.totalStake)+1)
		if m.current[index] != m.self {
			return m.current[index]
		}
	}
}

// stakeSet sums the stake of distinct validators.
type stakeSet struct {
	bits  [protocol.MaxValidators / 64]uint64
	stake uint64
}

func (s *stakeSet) add(p *peer) {
	if word, bit := p.id/64, uint64(1)<<(p.id%64); s.bits[word]&bit == 0 {
		s.bits[word] |= bit
		s.stake += p.validator.Stake
	}
}
