package transport

import (
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A loss sample has lossPingCount padded pings, at least lossPingInterval apart.
	lossPingCount, lossPingInterval = 35, 5 * time.Millisecond
	// overflowLossRate more of them than of the trains' pings are lost if bursts overflow the queue.
	overflowLossRate = 1.0 / 6
	// The excess must also be noiseDeviations standard deviations of the path's random loss in one sample.
	noiseDeviations = 4
	// A backlog postpones the next sample by lossRetryDelay.
	lossRetryDelay = time.Second
)

// lossSample detects a rate that is too high for a queue that is too short to measure. Its pings leave among the other
// packets, and share their loss. It covers only a load without a backlog, which starts no probe burst.
type lossSample struct {
	pings []lossPing
	// first and last are those of pings.
	first, last pingTrain
	// The next ping leaves after due, once Pacer.sentBytes reaches nextPingBytes. That is 0 until it is drawn.
	nextPingBytes int
	due           instant
	// The trains of linkSample usually precede a burst, so they have only the path's random loss.
	trainPingCount, trainPongCount int
}

type lossPing struct {
	id        protocol.ValidatorID
	timestamp instant
	// isOvertaken means that the peer answered a later ping, so this one's pong waits for no core.
	isAnswered, isOvertaken bool
}

// advanceLossSample starts a sample only while the link is sampled for being busy.
func (c *RateControl) advanceLossSample(backlogBytes int, now instant) {
	s, pacer := &c.loss, &c.pacer
	switch {
	case now < s.due:
	case pacer.bytesPerSecond <= initialSendBytesPerSecond || pacer.probeBurstBytes > 0 || backlogBytes > pacer.computeBytes(minProbeBurstBacklog):
		*s = lossSample{due: now + lossRetryDelay}
	case len(s.pings) == 0 && len(c.sample.trains) != 1:
	case len(s.pings) == lossPingCount:
		c.finishLossSample(now)
	case s.nextPingBytes == 0:
		// A ping at a chosen time would usually precede a burst, and find the queue empty.
		s.nextPingBytes = pacer.sentBytes + 1 + c.random.IntN(minBulkBurstBytes)
	case pacer.sentBytes >= s.nextPingBytes:
		c.sendLossPing(now)
	}
}

func (c *RateControl) sendLossPing(now instant) {
	s, peers := &c.loss, c.sample.peers
	if len(peers) == 0 {
		return
	}
	s.last = pingTrain{sentAt: now, sentBytes: c.pacer.sentBytes}
	if len(s.pings) == 0 {
		s.first = s.last
	}
	known := peers[len(s.pings)%len(peers)]
	s.pings = append(s.pings, lossPing{id: known.id, timestamp: s.last.getLossTimestamp()})
	s.nextPingBytes, s.due = 0, now+lossPingInterval
	if len(s.pings) == lossPingCount {
		s.due = now + minSlowRoundTrip
	}
	if c.prober.GetSession(known.id) == known.session {
		c.prober.SendPing(known.id, s.last.getLossTimestamp(), reducedDatagram)
	}
}

func (s *lossSample) recordPong(id protocol.ValidatorID, timestamp instant) {
	for index := range s.pings {
		if sent := &s.pings[index]; sent.id == id {
			sent.isAnswered = sent.isAnswered || timestamp == sent.timestamp
			sent.isOvertaken = sent.isOvertaken || timestamp > sent.timestamp
		}
	}
}

func (s *lossSample) recordTrain(sample *linkSample) {
	if len(s.pings) == 0 {
		return
	}
	for _, known := range sample.peers {
		s.trainPingCount += sample.pingCount
		s.trainPongCount += known.delays[beforeProbeBurst].count
	}
}

// computeLossRate returns the median of the peers that answered any ping, so neither an outage nor a faulty minority sets it.
func (s *lossSample) computeLossRate() float64 {
	sentCounts, answeredCounts := make(map[protocol.ValidatorID]float64), make(map[protocol.ValidatorID]float64)
	for _, sent := range s.pings {
		if sent.isAnswered || sent.isOvertaken {
			sentCounts[sent.id]++
		}
		if sent.isAnswered {
			answeredCounts[sent.id]++
		}
	}
	if len(answeredCounts) == 0 {
		return 0
	}
	var lossRates []float64
	for id, answeredCount := range answeredCounts {
		lossRates = append(lossRates, 1-answeredCount/sentCounts[id])
	}
	slices.Sort(lossRates)
	return lossRates[(len(lossRates)-1)/2]
}

// finishLossSample lowers the rate to what arrived. A backlog then forms, whose probe bursts find the link's rate.
func (c *RateControl) finishLossSample(now instant) {
	s := &c.loss
	pathLossRate := 1 - float64(s.trainPongCount)/float64(max(s.trainPingCount, 1))
	noise := noiseDeviations * math.Sqrt(pathLossRate*(1-pathLossRate)/lossPingCount)
	if lossRate := s.computeLossRate() - pathLossRate; lossRate >= max(overflowLossRate, noise) {
		usedRate := float64(s.last.sentBytes-s.first.sentBytes) / (s.last.sentAt - s.first.sentAt).Seconds()
		carriedRate := max(usedRate*(1-lossRate), usedRate/slowProbeBurstFactor, initialSendBytesPerSecond)
		c.pacer.setRate(min(int(carriedRate), c.pacer.bytesPerSecond), now)
		c.probeBurstDue, c.probeBurstInterval, c.rateBeforeRise, c.hasShortQueue = now, 0, 0, true
	}
	*s = lossSample{}
}
