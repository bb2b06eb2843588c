package broadcast

import (
	"math/rand/v2"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A relay is silent once the others have relayed this many shards for each validator, and at least
	// minSilence and the spread have passed.
	silentShardsPerValidator = 4
	minSilence               = 300 * time.Millisecond
	// maxFirmShareInverse caps one firm at an eighth of a broadcast's shards, given enough firms.
	maxFirmShareInverse = 8
	// minHealthyShareInverse: if under an eighth of the validators look healthy, the measurement is
	// ignored, because so few relays could not carry the upload.
	minHealthyShareInverse = 8
	shardsPerProbe         = 24
)

// relaySelector cycles through a private permutation of the validators, which spreads upload evenly.
type relaySelector struct {
	order               []*protocol.Validator
	cursor, probeCursor int
	isHealthy           []bool // parallel to order
	firmShardCounts     map[protocol.FirmID]int
}

func newRelaySelector(snapshot *protocol.Snapshot) relaySelector {
	count := len(snapshot.Validators)
	selector := relaySelector{isHealthy: make([]bool, count), firmShardCounts: make(map[protocol.FirmID]int)}
	for _, index := range rand.Perm(count) {
		selector.order = append(selector.order, &snapshot.Validators[index])
	}
	return selector
}

func (b *Broadcaster) isRelayHealthy(id protocol.ValidatorID, now time.Time) bool {
	relay := &b.peers[id]
	isSilent := b.shardNumber-relay.lastShardNumber > uint64(silentShardsPerValidator*len(b.relays.order)) &&
		now.Sub(relay.lastShardTime) > minSilence+b.conditions.spread
	return id == b.self || !relay.hasMissedShard && !isSilent
}

// selectRelays returns count healthy relays, with repeats if there are fewer, and a few unhealthy ones
// to probe. A probed relay that delivers looks healthy to every validator again.
func (b *Broadcaster) selectRelays(count int, now time.Time) (relays, probes []protocol.ValidatorID) {
	s := &b.relays
	healthyCount := 0
	for index, validator := range s.order {
		if s.isHealthy[index] = b.isRelayHealthy(validator.ID, now); s.isHealthy[index] {
			healthyCount++
		}
	}
	useAll := healthyCount*minHealthyShareInverse < len(s.order)
	clear(s.firmShardCounts)
	for index, validator := range s.order {
		if s.isHealthy[index] = s.isHealthy[index] || useAll; s.isHealthy[index] {
			s.firmShardCounts[validator.Firm] = 0
		}
	}
	shareInverse := min(len(s.firmShardCounts), maxFirmShareInverse)
	firmLimit := (count + shareInverse - 1) / shareInverse
	for relays = make([]protocol.ValidatorID, 0, count); len(relays) < count; s.cursor = (s.cursor + 1) % len(s.order) {
		if validator := s.order[s.cursor]; s.isHealthy[s.cursor] && s.firmShardCounts[validator.Firm] < firmLimit {
			s.firmShardCounts[validator.Firm]++
			relays = append(relays, validator.ID)
		}
	}
	for range s.order {
		if len(probes) > count/shardsPerProbe {
			break
		}
		if s.probeCursor = (s.probeCursor + 1) % len(s.order); !s.isHealthy[s.probeCursor] {
			probes = append(probes, s.order[s.probeCursor].ID)
		}
	}
	return relays, probes
}
