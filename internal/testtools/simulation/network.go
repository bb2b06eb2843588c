package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	regionCount   = 5
	datagramBytes = 1400
	// nominalBytes is the size of a message that is not encoded.
	nominalBytes = 400
	// backgroundRate is the packets per second on an ordered link: a 64-validator network at full load.
	backgroundRate = 50
)

// drawRegionDelays draws each pair's delay as a fraction of the range from MinDelay to MaxDelay.
func (s *simulator) drawRegionDelays() {
	for a := range regionCount {
		for b := range a {
			s.regionDelays[a][b] = s.random.Float64()
			s.regionDelays[b][a] = s.regionDelays[a][b]
		}
	}
}

func (s *simulator) drawDelay(from, to *process) time.Duration {
	delay := s.drawLinkDelay(from, to)
	for _, p := range []*process{from, to} {
		if slowness := p.getSlowness(); slowness.Delay+slowness.Jitter > 0 {
			delay += slowness.Delay + drawDuration(s.random, slowness.Jitter)
		}
	}
	return delay
}

func (s *simulator) drawLinkDelay(from, to *process) time.Duration {
	links := &s.Links
	jitter := s.random.Float64() * links.Jitter.Seconds()
	if links.IsOrdered {
		// The wait for the slowest earlier packet, which is the same for all packets sent at one instant.
		uniform := float64(1+mixBits(uint64(s.now), uint64(from.id)<<16|uint64(to.id))>>11) / (1 << 53)
		jitter = max(jitter, links.Jitter.Seconds()-math.Sqrt(-2*links.Jitter.Seconds()*math.Log(uniform)/backgroundRate))
	}
	if s.RegionDelays != nil {
		return s.RegionDelays[from.region][to.region] + time.Duration(jitter*float64(time.Second))
	}
	return 50*time.Microsecond + links.MinDelay + time.Duration(s.regionDelays[from.region][to.region]*float64(links.MaxDelay-links.MinDelay)+jitter*float64(time.Second))
}

// isCut reports whether a partition drops what from sends to to.
func (s *simulator) isCut(from, to *process) bool {
	for _, fault := range s.activeFaults {
		if fault.Kind == Partition {
			isFromInside, isToInside := fault.targets.Contains(from.id) != from.isSecondTwin, fault.targets.Contains(to.id) != to.isSecondTwin
			if isFromInside != isToInside && (isFromInside || !fault.IsOneWay) {
				return true
			}
		}
	}
	return false
}

// canFetch reports whether a request from client to server would be answered.
func (s *simulator) canFetch(client, server *process) bool {
	return server.core != nil && !server.isPaused && server.behavior != Silent && !s.isCut(client, server) && !s.isCut(server, client)
}

func (s *simulator) isDropped(kind consensus.Kind, to *process) bool {
	for _, fault := range s.activeFaults {
		if fault.Kind == DropMessages && fault.targets.Contains(to.id) && slices.Contains(fault.Kinds, kind) {
			return true
		}
	}
	return false
}

// transmit sends message after delay to targets, or to every validator if targets is nil.
func (s *simulator) transmit(from *process, message consensus.Message, targets []protocol.ValidatorID, delay time.Duration) {
	size := nominalBytes
	if s.IsEncoded {
		data := consensus.EncodeMessage(message)
		decoded, err := consensus.DecodeMessage(data)
		if err != nil {
			s.reportViolation("%w: validator %d sent a %v that does not decode: %w", ErrContract, from.id, message.Kind(), err)
			return
		}
		message, size = decoded, len(data)
	}
	if from.hasHostCosts() {
		from.runAfter(delay+from.getBacklog(), func() { from.enqueueMessage(message, size, targets) })
		return
	}
	loss := 1 - math.Pow(1-s.Links.Loss, float64(1+size/datagramBytes))
	deliver := func(to *process) {
		if to.id == from.id || s.isCut(from, to) || s.isDropped(message.Kind(), to) || s.random.Float64() < loss {
			return
		}
		delivery := task{at: s.now + delay + s.drawDelay(from, to), process: to, message: message, size: int32(size), from: from.id}
		s.queue.push(delivery)
		if s.Links.Duplication > 0 && s.random.Float64() < s.Links.Duplication {
			delivery.at += s.drawDelay(from, to)
			s.queue.push(delivery)
		}
	}
	if targets == nil {
		for _, to := range s.processes {
			deliver(to)
		}
	}
	for _, id := range targets {
		deliver(s.processes[id])
		if twin := s.processes[id].twin; twin != nil {
			deliver(twin)
		}
	}
}
