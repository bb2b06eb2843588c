package dataplane

import (
	"cmp"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/site"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A relay is silent once the others have relayed about this many shards for each validator, and at least
	// minSilence and the spread have passed.
	silentShardsPerValidator = 4
	// A site of n validators needs an nth of silentPassCount, and at least minSilentPassCount.
	silentPassCount, minSilentPassCount = 2 * silentShardsPerValidator, 2
	minSilence                          = 300 * time.Millisecond
	// maxFirmShareInverse caps one firm at an eighth of a broadcast's shards, given enough firms.
	maxFirmShareInverse = 8
	shardsPerProbe      = 24
	// A validator relays up to relayShareFactor times an even share of a sender's shards. That bounds the
	// amplification by a sender that assigns each shard many times.
	relayShareFactor = 8
	// A relay is degraded for degradationDuration once it has missed a share of its last deliverySampleCount shards
	// that is toleratedMissRatio, and toleratedMissCount shards, above that of the other relays.
	deliverySampleCount, toleratedMissCount, toleratedMissRatio = 32, 1.5, 0.2
	degradationDuration                                         = 8 * time.Second
	// A sibling's suspicion makes a relay silent at most once in suspicionInterval, because it may be false.
	suspicionInterval = time.Minute
	// A degraded relay that delivers under minRelativeDelivery of what the others do counts as silent.
	minRelativeDelivery = 0.5
	// These shares of the relays that are not silent may be avoided. With a backlog the links are full, so a degraded
	// relay's shards would overflow the others. journal/decisions/relay-avoidance.md has the measurements.
	maxAvoidedShare, maxAvoidedShareWithBacklog = 0.34, 0.125
)

// relaySelector spreads this validator's shards evenly over the other validators, in a private order. Its own link
// already carries each shard once. It avoids every silent relay, and a bounded share of the degraded ones, worst
// first: their loss would look like a full link to every sender.
type relaySelector struct {
	*environment
	subscriptions *subscriptions
	router        *site.Router
	states        table[protocol.ValidatorID, relayState]
	// passCount rises whenever heardRelays has most of the stake, so faulty relays can at most triple its rate. It measures silence independently of load.
	passCount   uint64
	heardRelays stakeSet

	order               []*peer
	cursor, probeCursor int
	// isHealthy is parallel to order. It and healthyFirmCount are as of classifiedTime.
	isHealthy        []bool
	healthyFirmCount int
	classifiedTime   time.Duration
	// missRatio is that of the healthy relays.
	missRatio float64
}

type relayState struct {
	isKnown       bool
	lastShardTime time.Duration
	lastPassCount uint64
	echoTime      time.Duration
	// hasMissedShard reports that it did not relay an assigned shard, and has sent none since.
	hasMissedShard bool
	// assignedCount and missedCount are decaying counts of this validator's shards.
	assignedCount, missedCount float64
	nextSuspicionTime          time.Duration
	degradedUntil              time.Duration
}

func (s *relayState) getMissRatio() float64 { return s.missedCount / max(s.assignedCount, 1) }

// shuffle follows a change of the members.
func (s *relaySelector) shuffle() {
	s.order, s.cursor, s.probeCursor, s.isHealthy, s.classifiedTime = nil, 0, 0, make([]bool, len(s.current)), distantPast
	for _, index := range s.random.Perm(len(s.current)) {
		relay := s.current[index]
		if s.order = append(s.order, relay); !s.states.obtain(relay.id).isKnown {
			s.markHealthy(relay)
		}
	}
}

func (s *relaySelector) markHealthy(relay *peer) {
	state := s.states.obtain(relay.id)
	state.isKnown, state.hasMissedShard, state.lastShardTime, state.lastPassCount = true, false, s.now, s.passCount
}

// recordShard counts a relay that is much slower than the others as silent, because it delays every receiver.
func (s *relaySelector) recordShard(relay *peer, isInTime bool) {
	if s.heardRelays.add(relay); 2*s.heardRelays.stake > s.totalStake {
		s.heardRelays, s.passCount = stakeSet{}, s.passCount+1
	}
	if isInTime {
		s.markHealthy(relay)
	}
}

// recordSuspicion takes the word of a sibling of id. Among many validators, its own silence would show only after seconds.
func (s *relaySelector) recordSuspicion(id protocol.ValidatorID) {
	if state := s.states.obtain(id); s.now >= state.nextSuspicionTime {
		state.hasMissedShard, state.nextSuspicionTime, s.classifiedTime = true, s.now+suspicionInterval, distantPast
	}
}

// recordEcho takes a shard of this validator's own broadcast. That ends no silence, because a faulty relay can
// send it to its sender alone.
func (s *relaySelector) recordEcho(relay *peer) {
	state := s.states.obtain(relay.id)
	state.echoTime, state.hasMissedShard = s.now, false
}

// recordDelivery takes whether relay echoed one of this validator's shards in time.
func (s *relaySelector) recordDelivery(relay *peer, isEchoed bool) {
	const decay = 1 - 1.0/deliverySampleCount
	state := s.states.obtain(relay.id)
	state.assignedCount, state.missedCount = decay*state.assignedCount+1, decay*state.missedCount
	if isEchoed {
		return
	}
	if state.missedCount++; state.missedCount > (s.missRatio+toleratedMissRatio)*state.assignedCount+toleratedMissCount {
		state.degradedUntil = s.now + degradationDuration
	}
}

// recordMissedShard reports whether relay is degraded or silent. It is silent if it has sent no shard since assignedTime.
func (s *relaySelector) recordMissedShard(relay *peer, assignedTime time.Duration) bool {
	state := s.states.obtain(relay.id)
	if max(state.lastShardTime, state.echoTime) > assignedTime {
		return s.now < state.degradedUntil
	}
	state.hasMissedShard, s.classifiedTime = true, distantPast
	return true
}

// isSilentFor reports that the others have relayed for passCount passes since state's latest shard.
func (s *relaySelector) isSilentFor(state *relayState, passCount uint64, spread time.Duration) bool {
	return s.passCount-state.lastPassCount > passCount && s.now-state.lastShardTime > minSilence+spread
}

// hasStopped reports that the relay id has long sent no shard, whatever the spread.
func (s *relaySelector) hasStopped(id protocol.ValidatorID) bool {
	return s.isSilentFor(s.states.obtain(id), silentPassCount, maxSpread)
}

// listSilentSites returns the first member of each site that is silent as a whole. No sibling reports the loss of a
// site, but its members together relay so often that it shows sooner than the loss of one.
func (s *relaySelector) listSilentSites(spread time.Duration) map[protocol.ValidatorID]bool {
	isSilent := make(map[protocol.ValidatorID]bool)
	for _, relay := range s.order {
		members := s.router.ListMembers(relay.id)
		if len(members) < 2 || members[0] != relay.id {
			continue
		}
		passCount := max(silentPassCount/uint64(len(members)), minSilentPassCount)
		isSilent[relay.id] = !slices.ContainsFunc(members, func(id protocol.ValidatorID) bool { return !s.isSilentFor(s.states.obtain(id), passCount, spread) })
	}
	return isSilent
}

func (s *relaySelector) isSilent(relay *peer, silentSites map[protocol.ValidatorID]bool, spread time.Duration) bool {
	state := s.states.obtain(relay.id)
	if s.now < state.degradedUntil && 1-state.getMissRatio() < minRelativeDelivery*(1-s.missRatio) {
		return true
	}
	members := s.router.ListMembers(relay.id)
	return s.isSilentFor(state, silentPassCount, spread) || len(members) > 1 && silentSites[members[0]]
}

// avoidDegradedRelays marks the worst of the healthyCount healthy relays as unhealthy, and returns how many remain.
func (s *relaySelector) avoidDegradedRelays(healthyCount int, hasBacklog bool) int {
	getState := func(index int) *relayState { return s.states.obtain(s.order[index].id) }
	var degraded []int
	for index, isHealthy := range s.isHealthy {
		if isHealthy && s.now < getState(index).degradedUntil {
			degraded = append(degraded, index)
		}
	}
	slices.SortFunc(degraded, func(a, b int) int { return cmp.Compare(getState(b).getMissRatio(), getState(a).getMissRatio()) })
	share := maxAvoidedShare
	if hasBacklog {
		share = maxAvoidedShareWithBacklog
	}
	avoidedCount := min(len(degraded), int(share*float64(healthyCount)))
	for _, index := range degraded[:avoidedCount] {
		s.isHealthy[index] = false
	}
	return healthyCount - avoidedCount
}

// isSelfQuorum reports that this validator needs no peer, so that all of them may be down under load.
func (s *relaySelector) isSelfQuorum() bool {
	return s.self != nil && s.isQuorum(s.self.validator.Stake)
}

func (s *relaySelector) classifyRelays(spread time.Duration, hasBacklog bool) {
	healthyCount, silentSites := 0, s.listSilentSites(spread)
	for index, relay := range s.order {
		state := s.states.obtain(relay.id)
		isSilent := s.isSilent(relay, silentSites, spread)
		s.isHealthy[index] = relay != s.self && !isSilent && !state.hasMissedShard && !s.subscriptions.hasLease(relay.id)
		if s.isHealthy[index] {
			healthyCount++
		}
	}
	healthyCount = s.avoidDegradedRelays(healthyCount, hasBacklog)
	assignedCount, missedCount := 1.0, 0.0
	for index, relay := range s.order {
		if state := s.states.obtain(relay.id); s.isHealthy[index] {
			assignedCount, missedCount = assignedCount+state.assignedCount, missedCount+state.missedCount
		}
	}
	s.missRatio = missedCount / assignedCount
	// So few relays could not carry the upload. The measurement is then ignored, unless the ledger advances without any peer.
	hasTooFew, firms := healthyCount*relayShareFactor < len(s.order), make(map[*firm]bool, s.firmCount)
	for index, relay := range s.order {
		if hasTooFew && (relay == s.self || !s.isSelfQuorum()) {
			s.isHealthy[index] = true
		}
		if s.isHealthy[index] {
			firms[relay.firm] = true
		}
	}
	s.healthyFirmCount, s.classifiedTime = len(firms), s.now
}

// selectRelays returns count healthy relays, with repeats if there are fewer, and a few unhealthy ones to
// probe. A probed relay that delivers looks healthy to every validator again.
func (s *relaySelector) selectRelays(count int, spread time.Duration, hasBacklog bool) (relays, probes []*peer) {
	if s.now-s.classifiedTime >= busyMaintenanceInterval {
		s.classifyRelays(spread, hasBacklog)
	}
	shareInverse := min(s.healthyFirmCount, maxFirmShareInverse)
	firmLimit, firmShardCounts := (count+shareInverse-1)/shareInverse, make(map[*firm]int)
	for relays = make([]*peer, 0, count); len(relays) < count; s.cursor = (s.cursor + 1) % len(s.order) {
		if relay := s.order[s.cursor]; s.isHealthy[s.cursor] && firmShardCounts[relay.firm] < firmLimit {
			firmShardCounts[relay.firm]++
			relays = append(relays, relay)
		}
	}
	for range s.order {
		if len(probes) > count/shardsPerProbe {
			break
		}
		s.probeCursor = (s.probeCursor + 1) % len(s.order)
		if relay := s.order[s.probeCursor]; !s.isHealthy[s.probeCursor] && relay != s.self && !s.subscriptions.hasLease(relay.id) {
			probes = append(probes, relay)
		}
	}
	return relays, probes
}
