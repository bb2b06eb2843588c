package transport

import (
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	samplePeerCount = 7
	// A peer gets one ping in each train for each jitterPerPing, within these limits, and all
	// peers together at most maxTotalPings.
	minTrainPings, maxTrainPings, maxTotalPings = 2, 32, 140
	jitterPerPing                               = 2 * time.Millisecond
	// A sample with a probe burst uses probeBurstJitterPerPing instead. The rate keeps the highest of all probe bursts' results, so
	// their error must be well inside the share of the link that it leaves free.
	probeBurstJitterPerPing = 500 * time.Microsecond
	// paddingPingCount of a peer's padding packets are pings.
	paddingPingCount = 12
	// A sample ends after minSampleSilence plus a quarter of the jitter without a pong, or at sampleTimeout.
	minSampleSilence = 10 * time.Millisecond
	sampleTimeout    = 2 * time.Second
	// clockDriftDivisor lets a base delay rise by 500 ppm, which covers the drift between two clocks.
	clockDriftDivisor = 2000
)

// A sample has the train beforeProbeBurst, and may have afterProbeBurst.
const (
	beforeProbeBurst = iota
	afterProbeBurst
)

// pingTrain is a group of pings that leave together, when Pacer.sentBytes is sentBytes.
type pingTrain struct {
	sentAt    instant
	sentBytes int
	// lateness bounds the time from sentAt to the departure, in which the sender may have waited for a core.
	lateness time.Duration
}

// computeRateSince returns the bytes a second that were sent between earlier and p.
func (p pingTrain) computeRateSince(earlier pingTrain) float64 {
	return float64(p.sentBytes-earlier.sentBytes) / (p.sentAt - earlier.sentAt).Seconds()
}

// The timestamps differ from each other, and from those of other pings that are sent at the same time.
func (p pingTrain) getTimestamp() instant        { return p.sentAt - 4 }
func (p pingTrain) getPaddedTimestamp() instant  { return p.sentAt - 5 }
func (p pingTrain) getLossTimestamp() instant    { return p.sentAt - 6 }
func (p pingTrain) getPaddingTimestamp() instant { return p.sentAt - 7 }
func (p pingTrain) getCheckTimestamp() instant   { return p.sentAt - 8 }

// trainDelays are the one-way delays of a train's pings to one peer. They include the offset between the clocks.
// The highest usually stands for the train: unlike the lowest, it does not depend on whether jitter reorders packets.
type trainDelays struct {
	lowest, highest time.Duration
	count           int
}

func (d trainDelays) getSpread() time.Duration { return d.highest - d.lowest }

// samplePeer is a recipient of the trains.
type samplePeer struct {
	id      protocol.ValidatorID
	session any
	// base is the delay without a queue, unless baseAt is 0.
	base   time.Duration
	baseAt instant
	delays [2]trainDelays
	// hasPaddedPong means that the padded ping of afterProbeBurst arrived, so the probe burst did not overflow a queue.
	hasPaddedPong bool
	// missingPaddingPongs counts the pings among the padding that have no answer.
	missingPaddingPongs int
	// hasCheckPong means that a later ping was answered, so the missing pongs are lost, and wait for no core on either side.
	hasCheckPong bool
}

// linkSample measures the queue of the outbound link, from the one-way delays to a few peers.
type linkSample struct {
	peers  []*samplePeer
	trains []pingTrain // empty between two samples
	// The Driver has taken the first takenCount trains, and the first departedCount have left.
	takenCount, departedCount int
	pingCount                 int
	lastPongAt                instant
	// checkDue is the earliest time of checkOverflow's next pings.
	checkDue instant
	// jitter is a decaying maximum of the spread of a train's delays.
	jitter time.Duration
}

func (s *linkSample) recordDeparture(now instant) {
	for ; s.departedCount < s.takenCount; s.departedCount++ {
		train := &s.trains[s.departedCount]
		train.lateness = max(now-train.sentAt, 0)
	}
}

// getNoise returns the usual error of the highest delay of a train.
func (s *linkSample) getNoise() time.Duration { return s.jitter / time.Duration(s.pingCount) }

// drawSamplePeers keeps the peers that still have their sessions, and adds random ones.
func (c *RateControl) drawSamplePeers() {
	s := &c.sample
	s.peers = slices.DeleteFunc(s.peers, func(known *samplePeer) bool { return c.prober.GetSession(known.id) != known.session })
	for draw := 0; draw < 4*samplePeerCount && len(s.peers) < min(samplePeerCount, len(c.peers)); draw++ {
		id := c.drawPeer(len(c.peers) > samplePeerCount && draw < 2*samplePeerCount)
		if session := c.prober.GetSession(id); session != nil && s.findPeer(id) == nil {
			s.peers = append(s.peers, &samplePeer{id: id, session: session})
		}
	}
}

// findPeer returns nil unless id is in the sample.
func (s *linkSample) findPeer(id protocol.ValidatorID) *samplePeer {
	if index := slices.IndexFunc(s.peers, func(known *samplePeer) bool { return known.id == id }); index >= 0 {
		return s.peers[index]
	}
	return nil
}

// drawPeer draws by stake if isWeighted, because faulty stake can have most of the validators. A few peers may hold nearly
// all stake, so a sample that is still short needs even draws.
func (c *RateControl) drawPeer(isWeighted bool) protocol.ValidatorID {
	if isWeighted {
		remaining := c.totalWeight * c.random.Float64()
		for _, candidate := range c.peers {
			if remaining -= candidate.Weight; remaining < 0 {
				return candidate.ID
			}
		}
	}
	return c.peers[c.random.IntN(len(c.peers))].ID
}

// startSample measures with a noise of about targetNoise.
func (c *RateControl) startSample(targetNoise time.Duration, now instant) {
	s := &c.sample
	c.drawSamplePeers()
	for _, known := range s.peers {
		*known = samplePeer{id: known.id, session: known.session, base: known.base, baseAt: known.baseAt}
	}
	if s.pingCount = min(maxTrainPings, maxTotalPings/max(len(s.peers), 1)); s.jitter > 0 {
		s.pingCount = min(max(int(s.jitter/targetNoise), minTrainPings), s.pingCount)
	}
	s.jitter -= s.jitter / 32
	c.sendTrain(now)
}

func (c *RateControl) sendTrain(now instant) {
	s := &c.sample
	train := pingTrain{sentAt: now, sentBytes: c.pacer.sentBytes}
	if len(s.trains) > 0 {
		train.sentAt = max(now, s.trains[beforeProbeBurst].sentAt+2)
	}
	s.trains = append(s.trains, train)
	for index := range s.pingCount {
		for _, known := range s.peers {
			switch {
			case c.prober.GetSession(known.id) != known.session:
			case index == 0 && len(s.trains) > afterProbeBurst:
				c.prober.SendPing(known.id, train.getPaddedTimestamp(), reducedDatagram)
			default:
				c.prober.SendPing(known.id, train.getTimestamp(), 0)
			}
		}
	}
}

// RecordPong takes the answer of id to the ping of timestamp, which arrived at arrival by the clock of id.
func (c *RateControl) RecordPong(id protocol.ValidatorID, timestamp, arrival, now instant) {
	c.loss.recordPong(id, timestamp)
	s := &c.sample
	known := s.findPeer(id)
	if known == nil || len(s.trains) == 0 {
		return
	}
	switch timestamp {
	case s.trains[beforeProbeBurst].getPaddingTimestamp():
		known.missingPaddingPongs = max(known.missingPaddingPongs-1, 0)
	case s.trains[beforeProbeBurst].getCheckTimestamp():
		known.hasCheckPong = true
	}
	trainIndex := slices.IndexFunc(s.trains, func(train pingTrain) bool {
		return timestamp == train.getTimestamp() || timestamp == train.getPaddedTimestamp()
	})
	if trainIndex < 0 {
		return
	}
	delay := arrival - timestamp
	switch delays := &known.delays[trainIndex]; delays.count {
	case s.pingCount:
		return
	case 0:
		*delays = trainDelays{lowest: delay, highest: delay, count: 1}
	default:
		*delays = trainDelays{lowest: min(delays.lowest, delay), highest: max(delays.highest, delay), count: delays.count + 1}
	}
	known.hasPaddedPong = known.hasPaddedPong || timestamp == s.trains[trainIndex].getPaddedTimestamp()
	s.lastPongAt = now
}

// listAnswered returns the peers that answered at least minCount pings of train.
func (s *linkSample) listAnswered(train, minCount int) []*samplePeer {
	return slices.DeleteFunc(slices.Clone(s.peers), func(known *samplePeer) bool { return known.delays[train].count < minCount })
}

func (s *linkSample) isMajority(peers []*samplePeer) bool { return 2*len(peers) > len(s.peers) }

// listMeasured returns the peers that answered half of train, or if those are no majority, any of it.
func (s *linkSample) listMeasured(train int) []*samplePeer {
	if answered := s.listAnswered(train, (s.pingCount+1)/2); s.isMajority(answered) {
		return answered
	}
	return s.listAnswered(train, 1)
}

// computeJitter returns the median spread of the first train's delays, which one faulty peer cannot set.
func computeJitter(peers []*samplePeer) time.Duration {
	return getQuantile(peers, 0.5, func(known *samplePeer) time.Duration {
		return min(max(known.delays[beforeProbeBurst].getSpread(), 1), sampleTimeout)
	})
}

// getEndTime returns when the sample ends if no further pong arrives.
func (s *linkSample) getEndTime() instant {
	timeout := s.trains[0].sentAt + sampleTimeout
	answered := s.listAnswered(beforeProbeBurst, 1)
	if !s.isMajority(answered) {
		return timeout
	}
	silence := minSampleSilence + max(s.jitter, computeJitter(answered))/4
	// The last pongs after a probe burst have the highest delays. Without them, the probe burst would prove too high a rate.
	isProbeBurstIncomplete := len(s.trains) > afterProbeBurst && len(s.listAnswered(afterProbeBurst, s.pingCount-s.pingCount/8)) < len(answered)
	if isProbeBurstIncomplete || !s.isMajority(s.listAnswered(len(s.trains)-1, (s.pingCount+1)/2)) {
		silence += maxPause // The other pings are in a queue, or it has dropped them.
	}
	return min(timeout, s.lastPongAt+silence)
}

// getQuantile needs at least one peer.
func getQuantile(peers []*samplePeer, quantile float64, getValue func(*samplePeer) time.Duration) time.Duration {
	values := make([]time.Duration, len(peers))
	for index, known := range peers {
		values[index] = getValue(known)
	}
	slices.Sort(values)
	return values[int(math.Round(quantile*float64(len(values)-1)))]
}

// measureQueueDelay returns the lower quartile of the first train's delays above their bases, and updates those.
// A queue on this validator's link delays every peer.
func measureQueueDelay(peers []*samplePeer, now instant) (queueDelay time.Duration) {
	measured := slices.DeleteFunc(slices.Clone(peers), func(known *samplePeer) bool { return known.baseAt == 0 })
	for _, known := range measured {
		known.base, known.baseAt = known.base+(now-known.baseAt)/clockDriftDivisor, now
	}
	if 2*len(measured) > len(peers) {
		queueDelay = max(getQuantile(measured, 0.25, func(known *samplePeer) time.Duration { return known.delays[beforeProbeBurst].highest - known.base }), 0)
	}
	for _, known := range peers {
		if delay := known.delays[beforeProbeBurst].highest; known.baseAt == 0 {
			known.base, known.baseAt = delay-queueDelay, now
		} else if delay < known.base {
			known.base -= (known.base - delay) / 2
		}
	}
	return queueDelay
}
