package transport

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// isProbeBurstComplete ends a probe burst with the last packet of a paced burst. A short queue drains between two bursts, so at any other
// time the padded pings could pass a queue that the probe burst has overflowed.
func (c *RateControl) isProbeBurstComplete(backlogBytes int, now instant) bool {
	pacer := &c.pacer
	excessBytes := pacer.sentBytes - c.sample.trains[beforeProbeBurst].sentBytes - pacer.probeBurstBytes
	isLastBurst := excessBytes >= 0 || backlogBytes < c.getQuantumBytes()
	return excessBytes >= pacingQuantumBytes || isLastBurst && pacer.GetReadyTime(Data, MaxDatagram) > now
}

// evaluateProbeBurst raises the rate to what the probe burst has proved.
func (c *RateControl) evaluateProbeBurst(answered []*samplePeer, now instant) {
	sample, oldRate := &c.sample, c.pacer.bytesPerSecond
	before, after := sample.trains[beforeProbeBurst], sample.trains[afterProbeBurst]
	intact, isOverflow, isKnown := sample.judgeProbeBurst(answered)
	if !isKnown {
		// A faulty majority of the sample could otherwise withhold its pongs, and stay for ever.
		c.dropSamplePeer(sample.peers[0])
		c.probeBurstDue = now + minProbeBurstInterval
		return
	}
	rateBeforeRise, likelyRate, maxInterval := c.rateBeforeRise, 0.0, maxProbeBurstInterval
	if c.rateBeforeRise = 0; isOverflow {
		if c.hasSlowOverflow {
			c.pacer.setRate(max(int(float64(oldRate)/slowProbeBurstFactor), minSendBytesPerSecond), now)
		}
		if c.hasShortQueue {
			c.probeBurstInterval = 0
		}
		c.hasShortQueue, c.hasSlowOverflow = true, c.hasShortQueue
		c.calibrationDue = 0 // Padding is not paced, so it would only overflow the queue again.
	} else {
		c.hasSlowOverflow = false
		sample.jitter = max(sample.jitter, sample.inferJitter(intact))
		// A queue that held half of a probe burst is long enough.
		c.hasShortQueue = c.hasShortQueue && computeLikelyProbeBurstDelay(intact) < baseProbeBurstTime/2
		sendTime := after.sentAt - before.sentAt
		duration := max(sendTime+sample.estimateProbeBurstDelay(intact), time.Duration(float64(sendTime+getQuantile(intact, 0.75, (*samplePeer).getProbeBurstDelay))/linkShare))
		byteCount, likelyDuration := float64(after.sentBytes-before.sentBytes), sendTime+computeLikelyProbeBurstDelay(intact)
		provedRate := min(byteCount/duration.Seconds(), maxOvershoot*byteCount/(likelyDuration+worstErrorMargins*sample.computeMargin(intact)).Seconds())
		likelyRate = byteCount / likelyDuration.Seconds()
		if newRate := int(min(provedRate, peakRateFactor*float64(oldRate))); newRate > oldRate {
			c.rateBeforeRise = oldRate
			c.pacer.setRate(newRate, now)
		} else if !c.hasShortQueue && 2*(sendTime+after.lateness) > likelyDuration {
			// The sender took longer than the link, so this probe burst has measured its waits for a core.
			maxInterval = lateProbeBurstInterval
		} else if rateBeforeRise > 0 && likelyRate < float64(oldRate) {
			// The rise was an error of measurement, which a standing queue would show only a round trip later.
			c.pacer.setRate(min(oldRate, max(int(likelyRate), rateBeforeRise)), now)
		}
	}
	// One noisy probe burst must not end a series of rises while its likely rate is still well above the proved one.
	isInconclusive := c.probeBurstInterval == 0 && likelyRate >= probeBurstGain*float64(c.pacer.bytesPerSecond)
	if float64(c.pacer.bytesPerSecond) >= probeBurstGain*float64(oldRate) {
		c.probeBurstInterval = 0
	} else {
		c.probeBurstInterval = min(max(2*c.probeBurstInterval, minProbeBurstInterval), maxInterval)
		// The slowest peer is replaced, because the limit may be its own link.
		// Every other time it is the oldest, because faulty peers would otherwise stay until they are the majority.
		replaced := sample.peers[0]
		if c.replacesOldest = !c.replacesOldest; !c.replacesOldest && !isOverflow {
			replaced = slices.MaxFunc(intact, func(a, b *samplePeer) int { return cmp.Compare(a.getProbeBurstDelay(), b.getProbeBurstDelay()) })
		}
		c.dropSamplePeer(replaced)
	}
	if c.probeBurstDue = now; !isInconclusive {
		c.probeBurstDue += c.probeBurstInterval
	}
}

// dropSamplePeer lets the next sample draw another peer, if there is one.
func (c *RateControl) dropSamplePeer(dropped *samplePeer) {
	if len(c.peers) > samplePeerCount {
		c.sample.peers = slices.DeleteFunc(c.sample.peers, func(known *samplePeer) bool { return known == dropped })
	}
}

// sendPaddingProbeBurst sends about byteCount of padding to the sample's peers, and then the train afterProbeBurst.
func (c *RateControl) sendPaddingProbeBurst(byteCount int, now instant) {
	s := &c.sample
	// The peers take turns, and the turns of the second half end with a ping. The train itself can pass an overflowed queue.
	const turnCount = 2 * paddingPingCount
	peerPackets := max(byteCount/MinPathMTU/len(s.peers), turnCount)
	for turn := range turnCount {
		for _, known := range s.peers {
			for remaining := (peerPackets + turn) / turnCount; remaining > 0; remaining-- {
				if turn < paddingPingCount || remaining > 1 {
					c.prober.SendPadding(known.id, reducedDatagram)
				} else {
					c.prober.SendPing(known.id, s.trains[beforeProbeBurst].getPaddingTimestamp(), reducedDatagram)
					known.missingPaddingPongs++
				}
			}
		}
	}
	c.sendTrain(now)
	s.trains[afterProbeBurst].sentBytes += len(s.peers) * peerPackets * MinPathMTU
}

// hasOverflowed reports that the probe burst lost clearly more of its pings to known than the train before it.
func (s *linkSample) hasOverflowed(known *samplePeer) bool {
	beforeCount, paddingPongCount := known.delays[beforeProbeBurst].count, paddingPingCount-known.missingPaddingPongs
	return !known.hasPaddedPong || 2*known.delays[afterProbeBurst].count < beforeCount || 3*paddingPongCount*s.pingCount < 2*paddingPingCount*beforeCount
}

// judgeProbeBurst returns the answered peers for which the probe burst did not overflow a queue, and whether it did for at least half of them.
// isKnown is false while that depends on pongs that may only be late.
func (s *linkSample) judgeProbeBurst(answered []*samplePeer) (intact []*samplePeer, isOverflow, isKnown bool) {
	lostCount := 0
	for _, known := range answered {
		if !s.hasOverflowed(known) {
			intact = append(intact, known)
		} else if known.hasCheckPong {
			lostCount++
		}
	}
	isOverflow = 2*lostCount >= len(answered)
	return intact, isOverflow, isOverflow || 2*len(intact) > len(answered)
}

// checkOverflow pings the peers that lack pongs after a probe burst, and reports whether the sample must wait for them.
func (c *RateControl) checkOverflow(now instant) (mustWait bool) {
	s := &c.sample
	if len(s.trains) <= afterProbeBurst || now >= s.trains[beforeProbeBurst].sentAt+sampleTimeout {
		return false
	}
	_, _, isKnown := s.judgeProbeBurst(s.listMeasured(beforeProbeBurst))
	if !isKnown && now >= s.checkDue {
		s.checkDue = now + maxPause
		for _, known := range s.peers {
			if !known.hasCheckPong && s.hasOverflowed(known) && c.prober.GetSession(known.id) == known.session {
				c.prober.SendPing(known.id, s.trains[beforeProbeBurst].getCheckTimestamp(), 0)
			}
		}
	}
	return !isKnown
}

// computeLikelyProbeBurstDelay returns the midhinge of the delays that the probe burst added.
func computeLikelyProbeBurstDelay(peers []*samplePeer) time.Duration {
	lower, upper := getQuantile(peers, 0.25, (*samplePeer).getProbeBurstDelay), getQuantile(peers, 0.75, (*samplePeer).getProbeBurstDelay)
	return max((lower+upper)/2, 0)
}

// estimateProbeBurstDelay returns the likely delay that the probe burst added, plus its margin of error.
func (s *linkSample) estimateProbeBurstDelay(peers []*samplePeer) time.Duration {
	return computeLikelyProbeBurstDelay(peers) + s.computeMargin(peers)
}

// computeMargin returns the margin of error of computeLikelyProbeBurstDelay.
func (s *linkSample) computeMargin(peers []*samplePeer) time.Duration {
	measurementCount := len(peers)
	for _, known := range peers {
		if known.hasSimilarSpreads() {
			measurementCount++
		}
	}
	return time.Duration(2 * float64(s.getNoise()) / math.Sqrt(float64(measurementCount)))
}

// inferJitter returns the jitter whose noise is the median deviation of the peers' probe burst delays, up to maxPause.
// In-order jitter shows only there, because the earlier packets to a peer delay all pings of a train alike.
func (s *linkSample) inferJitter(peers []*samplePeer) time.Duration {
	median := getQuantile(peers, 0.5, (*samplePeer).getProbeBurstDelay)
	deviation := getQuantile(peers, 0.5, func(known *samplePeer) time.Duration { return (known.getProbeBurstDelay() - median).Abs() })
	return min(min(deviation, maxPause)*time.Duration(s.pingCount), maxPause)
}

// hasSimilarSpreads means that the probe burst shifted the train as a whole, so that its lowest delay is a second measurement.
// Under in-order jitter, the probe burst's packets also raise the lowest delay towards the highest.
func (p *samplePeer) hasSimilarSpreads() bool {
	before, after := p.delays[beforeProbeBurst].getSpread(), p.delays[afterProbeBurst].getSpread()
	return (after - before).Abs() < min(before, after)/3
}

// getProbeBurstDelay returns the delay that the probe burst added for this peer.
func (p *samplePeer) getProbeBurstDelay() time.Duration {
	before, after := p.delays[beforeProbeBurst], p.delays[afterProbeBurst]
	if p.hasSimilarSpreads() {
		return (after.highest - before.highest + after.lowest - before.lowest) / 2
	}
	return after.highest - before.highest
}
