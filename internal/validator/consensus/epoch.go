package consensus

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// fixedCollectorCount collectors receive every timeout, resent vote and set of seed shares.
	fixedCollectorCount = 4
	// minCollectorCount keeps a small network from depending on its two or three largest validators.
	minCollectorCount = 8
	// maxCollectorWindow bounds the additional collectors of one resend.
	maxCollectorWindow = 32
)

// epochState is an epoch's snapshot and what has been learned about its members.
type epochState struct {
	Cryptography
	number uint64
	rules  *protocol.Rules
	self   *protocol.Validator
	// equivocators have signed conflicting messages in this epoch.
	equivocators    protocol.Bitmap
	cumulativeStake []uint64
}

// getEpoch returns the epoch of round, which must be from the head's epoch to getLastKnownEpoch.
func (c *Core) getEpoch(round uint64) *epochState {
	number := c.parameters.GetEpoch(round)
	for _, epoch := range c.epochs {
		if epoch.number == number {
			return epoch
		}
	}
	cryptography := c.getCryptography(number)
	epoch := &epochState{Cryptography: cryptography, number: number, rules: c.getVersion(number).Rules(), self: cryptography.GetSelf()}
	c.epochs = append(c.epochs, epoch)
	return epoch
}

func (c *Core) getLastKnownEpoch() uint64 { return c.current.epoch.number + 1 }

func (e *epochState) isSelf(id protocol.ValidatorID) bool { return e.self != nil && e.self.ID == id }

func (e *epochState) getStake(id protocol.ValidatorID) uint64 {
	if validator := e.GetValidator(id); validator != nil {
		return validator.Stake
	}
	return 0
}

func (e *epochState) getOwnStake() uint64 {
	if e.self == nil {
		return 0
	}
	return e.self.Stake
}

func (e *epochState) sumStake(signers protocol.Bitmap) (stake uint64) {
	for id := range signers.All() {
		stake += e.getStake(id)
	}
	return stake
}

func (e *epochState) isQuorum(stake uint64) bool {
	return protocol.IsStakeQuorum(stake, e.GetTotalStake())
}

// includesHonestStake reports whether stake is too much to be all faulty.
func (e *epochState) includesHonestStake(stake uint64) bool { return 3*stake >= e.GetTotalStake() }

func (e *epochState) includesTenthOfStake(stake uint64) bool { return 10*stake >= e.GetTotalStake() }

// findHonestValue returns the highest value that validators with at least 1/3 of stake reach, or 0. Faulty
// stake cannot raise it above the value of every honest validator.
func findHonestValue(epoch *epochState, values map[protocol.ValidatorID]protocol.Time) protocol.Time {
	var stake uint64
	for _, id := range slices.SortedFunc(maps.Keys(values), func(a, b protocol.ValidatorID) int { return cmp.Compare(values[b], values[a]) }) {
		if stake += epoch.getStake(id); epoch.includesHonestStake(stake) {
			return values[id]
		}
	}
	return 0
}

// sampleValidator draws a member with probability proportional to its stake.
func (e *epochState) sampleValidator(random *rand.Rand) *protocol.Validator {
	validators := e.GetSnapshot().Validators
	if e.cumulativeStake == nil {
		e.cumulativeStake = make([]uint64, len(validators))
		var sum uint64
		for index := range validators {
			sum += validators[index].Stake
			e.cumulativeStake[index] = sum
		}
	}
	index, _ := slices.BinarySearch(e.cumulativeStake, 1+random.Uint64()%e.GetTotalStake())
	return &validators[index]
}

// listCollectors returns a prefix of the public stake-weighted permutation for roundPeriod. The prefix has
// at least 1/3 of the stake, so no smaller set can block it.
func (e *epochState) listCollectors(roundPeriod RoundPeriod) []protocol.ValidatorID {
	validators := e.GetSnapshot().Validators
	random := rand.New(rand.NewPCG(roundPeriod.Round, uint64(roundPeriod.Period)))
	var collectors []protocol.ValidatorID
	var chosen protocol.Bitmap
	var stake uint64
	for attempt := 0; len(collectors) < min(minCollectorCount, len(validators)) || !e.includesHonestStake(stake); attempt++ {
		validator := e.sampleValidator(random)
		// Rejection sampling would not end if the remaining members had negligible stake.
		if attempt >= 4*len(validators) {
			validator = &validators[attempt%len(validators)]
		}
		if !chosen.Contains(validator.ID) {
			chosen.Add(validator.ID)
			collectors = append(collectors, validator.ID)
			stake += validator.Stake
		}
	}
	return collectors
}

// collectorRoute yields the targets of successive sends of one message. Collectors keep what they
// receive, so a window that moves through the prefix widens it at a bounded packet rate.
type collectorRoute struct {
	collectors []protocol.ValidatorID
	offset     int
	windowSize int
}

func (r *collectorRoute) takeTargets(epoch *epochState, roundPeriod RoundPeriod) []protocol.ValidatorID {
	defer r.widen()
	return r.listTargets(epoch, roundPeriod)
}

// listTargets returns the fixed collectors and those of the window.
func (r *collectorRoute) listTargets(epoch *epochState, roundPeriod RoundPeriod) []protocol.ValidatorID {
	if r.collectors == nil {
		r.collectors = epoch.listCollectors(roundPeriod)
	}
	fixedCount := min(fixedCollectorCount, len(r.collectors))
	targets := slices.Clone(r.collectors[:fixedCount])
	rest := r.collectors[fixedCount:]
	for index := range min(r.windowSize, len(rest)) {
		targets = append(targets, rest[(r.offset+index)%len(rest)])
	}
	return targets
}

// widen moves the window past its collectors, and doubles it.
func (r *collectorRoute) widen() {
	r.offset, r.windowSize = r.offset+r.windowSize, min(max(2*r.windowSize, fixedCollectorCount), maxCollectorWindow)
}

// rewind returns to the first window, for a new vote. Validators that have resent for different times would otherwise send it to
// different collectors.
func (r *collectorRoute) rewind() {
	r.offset, r.windowSize = 0, min(r.windowSize, fixedCollectorCount)
}

// samplePeers returns up to count members other than the local one, weighted by stake.
func (c *Core) samplePeers(epoch *epochState, count int) []protocol.ValidatorID {
	var peers []protocol.ValidatorID
	for attempt := 0; attempt < 4*count && len(peers) < count; attempt++ {
		if id := epoch.sampleValidator(c.random).ID; !epoch.isSelf(id) {
			peers = append(peers, id)
		}
	}
	return peers
}
