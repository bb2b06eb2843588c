package transport

import (
	"slices"
	"testing"
	"time"
)

// The faulty peers report no delay, so that none is replaced as the slowest, and a lost pulse once they are a majority of the sample.
func TestFaultyPeersCannotHoldTheSendingRateDown(t *testing.T) {
	const peerCount, faultyCount, pulseCount = 60, 40, 20_000
	sender := new(Transport)
	sender.pacer = NewPacer(0)
	for index := range peerCount {
		p := &peer{current: new(session), stake: 100}
		if index >= faultyCount {
			p.stake = 450 // The faulty peers have 31% of stake.
		}
		sender.ring, sender.totalWeight = append(sender.ring, p), sender.totalWeight+p.getWeight()
	}
	isFaulty := func(known *samplePeer) bool { return slices.Index(sender.ring, known.peer) < faultyCount }
	sample, slowCount := &sender.rate.sample, 0
	for pulse := range pulseCount {
		sender.drawSamplePeers()
		honest := slices.DeleteFunc(slices.Clone(sample.peers), isFaulty)
		for _, known := range sample.peers {
			known.delays, known.hasPaddedPong = [2]trainDelays{{count: 2}, {count: 2}}, true
			if isFaulty(known) {
				known.hasPaddedPong = sample.isMajority(honest)
			} else {
				known.delays[afterPulse].highest = time.Millisecond
			}
		}
		// The link carries the initial rate.
		sample.pingCount, sample.trains = 2, []pingTrain{{}, {sentAt: time.Second, sentBytes: initialSendBytesPerSecond}}
		sender.evaluatePulse(slices.Clone(sample.peers), time.Duration(pulse)*time.Second)
		if sender.pacer.bytesPerSecond < initialSendBytesPerSecond/2 {
			slowCount++
		}
	}
	if slowCount > pulseCount/3 {
		t.Errorf("the rate is below half of the link's after %d of %d pulses, expected at most a third", slowCount, pulseCount)
	}
}
