package site

import (
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// HeartbeatInterval is the time between two calls of Monitor.ListSuspects, and between two heartbeats to each sibling.
	HeartbeatInterval = 200 * time.Millisecond
	// SilenceTimeout is the usual argument of Monitor.ListSuspects. A validator whose site is unknown has
	// unknownSiteTimeout, because handshakes follow each start.
	SilenceTimeout, unknownSiteTimeout = 3 * HeartbeatInterval, 5 * time.Second

	// Relays select the distributors evenly, so half of minShardsPerDistributor is four standard deviations. Two failed
	// windows in a row exclude a change of the routes as the cause.
	minShardsPerDistributor, minWindowDuration, maxFailedWindows = 64, 2 * HeartbeatInterval, 2
	// A distributor that passes under a starvedShareInverse-th of the mean always fails.
	starvedShareInverse = 16
	// A suspicion doubles if it follows the previous one within maxSuspicionDuration.
	minSuspicionDuration, maxSuspicionDuration = 4 * time.Second, 64 * time.Second
)

// Sibling is a validator through which relays may send this validator's shards.
type Sibling struct {
	ID protocol.ValidatorID
	// IsUnknown reports a validator of this firm that has announced no site here. It may have announced this one to relays.
	IsUnknown bool
	// IsRemote reports a round trip that no LAN has.
	IsRemote bool
}

type siblingState struct {
	Sibling
	// silence grows by one HeartbeatInterval at a time, so a pause of this validator makes no sibling silent.
	silence time.Duration
	// passedCount is that of the current window.
	passedCount, failedWindows        int
	suspectedUntil, suspicionDuration time.Duration
	hasPassedInvalidShard             bool
}

// Monitor finds the siblings that are silent or remote, or that withhold, delay or damage shards. It uses only this
// validator's own observations.
type Monitor struct {
	self protocol.ValidatorID
	// siblings is sorted by ID.
	siblings       []*siblingState
	suspects       []protocol.ValidatorID
	ownPassedCount int
	windowStart    time.Duration
}

// SetSiblings keeps the state of the siblings that stay.
func (m *Monitor) SetSiblings(self protocol.ValidatorID, siblings []Sibling) {
	states := make([]*siblingState, 0, len(siblings))
	for _, sibling := range siblings {
		state := m.findSibling(sibling.ID)
		if state == nil || state.IsUnknown != sibling.IsUnknown {
			state = new(siblingState)
		}
		state.Sibling = sibling
		states = append(states, state)
	}
	slices.SortFunc(states, func(a, b *siblingState) int { return compareID(a, b.ID) })
	m.self, m.siblings = self, states
}

func compareID(state *siblingState, id protocol.ValidatorID) int { return int(state.ID) - int(id) }

func (m *Monitor) findSibling(id protocol.ValidatorID) *siblingState {
	index, isFound := slices.BinarySearchFunc(m.siblings, id, compareID)
	if !isFound {
		return nil
	}
	return m.siblings[index]
}

// RecordHeartbeat takes any message that shows that sender is running.
func (m *Monitor) RecordHeartbeat(sender protocol.ValidatorID) {
	if state := m.findSibling(sender); state != nil && !state.IsUnknown {
		state.silence = 0
	}
}

// RecordShard takes a needed shard that came in time through distributor, which may be this validator.
func (m *Monitor) RecordShard(distributor protocol.ValidatorID) {
	if distributor == m.self {
		m.ownPassedCount++
	} else if state := m.findSibling(distributor); state != nil {
		state.passedCount++
	}
}

// RecordInvalidShard makes distributor a suspect, because it must verify what it passes on.
func (m *Monitor) RecordInvalidShard(now time.Duration, distributor protocol.ValidatorID) {
	state := m.findSibling(distributor)
	if state == nil {
		return
	}
	if state.hasPassedInvalidShard = true; now >= state.suspectedUntil {
		state.startSuspicion(now)
	}
}

// PassesValidShards reports that distributor is a sibling that has never sent an invalid shard.
func (m *Monitor) PassesValidShards(distributor protocol.ValidatorID) bool {
	state := m.findSibling(distributor)
	return state != nil && !state.hasPassedInvalidShard
}

func (s *siblingState) startSuspicion(now time.Duration) {
	if now-s.suspectedUntil > maxSuspicionDuration {
		s.suspicionDuration = 0
	}
	s.suspicionDuration = min(max(2*s.suspicionDuration, minSuspicionDuration), maxSuspicionDuration)
	s.suspectedUntil, s.failedWindows = now+s.suspicionDuration, 0
}

func (s *siblingState) isSuspect(now, silenceTimeout time.Duration) bool {
	if s.IsUnknown {
		return s.silence > unknownSiteTimeout
	}
	return s.IsRemote || s.silence > silenceTimeout || now < s.suspectedUntil
}

// computeMinCount returns the shards that each distributor must have passed, given the counts of those that are no suspects.
// Other firms can raise chosen counts. So the measure is what a majority of the whole site reached: at most a minority
// then fails, which relays omit without extra copies.
func (m *Monitor) computeMinCount(counts []int, shardCount int) int {
	memberCount := 1
	for _, state := range m.siblings {
		if !state.IsUnknown {
			memberCount++
		}
	}
	slices.Sort(counts)
	minCount := shardCount / max(starvedShareInverse*len(counts), 1)
	if index := len(counts) - (memberCount/2 + 1); index >= 0 && counts[index] >= minShardsPerDistributor/2 {
		minCount = max(minCount, counts[index]/2)
	}
	return minCount
}

// finishWindow compares the distributors that are no suspects, once they have passed enough shards.
func (m *Monitor) finishWindow(now time.Duration, distributors []protocol.ValidatorID) {
	var compared []*siblingState
	var counts []int
	shardCount := 0
	for _, id := range distributors {
		if id == m.self {
			counts, shardCount = append(counts, m.ownPassedCount), shardCount+m.ownPassedCount
		} else if state := m.findSibling(id); state != nil && !slices.Contains(m.suspects, id) {
			compared = append(compared, state)
			counts, shardCount = append(counts, state.passedCount), shardCount+state.passedCount
		}
	}
	if now-m.windowStart < minWindowDuration || shardCount < minShardsPerDistributor*len(counts) {
		return
	}
	minCount := m.computeMinCount(counts, shardCount)
	for _, state := range m.siblings {
		state.failedWindows++
		if !slices.Contains(compared, state) || state.passedCount >= minCount {
			state.failedWindows = 0
		}
		if state.failedWindows == maxFailedWindows {
			state.startSuspicion(now)
		}
		state.passedCount = 0
	}
	m.ownPassedCount, m.windowStart = 0, now
}

// ListSuspects ends a heartbeat interval, and returns the sorted suspects. distributors is Router.ListOwnSources.
func (m *Monitor) ListSuspects(now time.Duration, distributors []protocol.ValidatorID, silenceTimeout time.Duration) []protocol.ValidatorID {
	m.finishWindow(now, distributors)
	m.suspects = nil
	for _, state := range m.siblings {
		state.silence += HeartbeatInterval
		if state.isSuspect(now, silenceTimeout) && len(m.suspects) < MaxMembers {
			m.suspects = append(m.suspects, state.ID)
		}
	}
	return m.suspects
}
