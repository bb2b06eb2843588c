package dataplane

import (
	"slices"
	"time"
)

const (
	// lossTimeout exceeds the usual time from a broadcast to its block, which also releases it.
	lossTimeout = 4 * time.Second
	// probeInterval is that of a firm, whose senders take turns.
	probeInterval = 250 * time.Millisecond
	// A sender asks for acknowledgments at most once in this time for each validator, so it receives 4,000 a second.
	acknowledgmentIntervalPerValidator = 250 * time.Microsecond
	minAcknowledgmentInterval          = 20 * time.Millisecond
)

func (m *members) computeAcknowledgmentInterval() time.Duration {
	return max(time.Duration(len(m.current))*acknowledgmentIntervalPerValidator, minAcknowledgmentInterval)
}

// flight is one of this validator's batches inside the window.
type flight struct {
	job        *BuildBatch
	hashPrefix uint64
	charge     int
	// senderRate is the rate of this validator's batches before it.
	senderRate float64
	// sendTime is never while the batch is being built. requestTime is when acknowledgments were first asked for,
	// and probeTime when a Probe first listed it, or never.
	sendTime, requestTime, probeTime time.Duration
	// isSample reports that its quorum delay measures the capacity, and not a deferred acknowledgment, a partition
	// or the repair after dead relays.
	isSample      bool
	acknowledgers stakeSet
}

// window bounds the bytes that this validator has broadcast, and that neither a quorum of stake has acknowledged
// nor a block has certified, by its rate times the target delay. It paces them at that rate, and sends nothing
// while no quorum answers.
type window struct {
	*environment
	capacity *capacity
	// flights are in the order of their cut.
	flights     []*flight
	byPrefix    map[uint64]*flight
	totalCharge int

	// rate is this validator's share, in shard bytes a second. At paceTime, pacedBytes were still to be paid for.
	rate       float64
	pacedBytes float64
	paceTime   time.Duration

	// acknowledgedRate is the senderRate of the latest sample.
	acknowledgedRate float64
	// overtakingTime is the highest sendTime of a sample outside a drain, in which a loss does show a full link.
	overtakingTime time.Duration

	// responders have acknowledged anything since quorumTime.
	responders                             stakeSet
	quorumTime, requestTime, nextProbeTime time.Duration
	// silenceStart is since when it has waited for a quorum's answer, once that is too long, or never.
	silenceStart time.Duration
}

func newWindow(e *environment, c *capacity) *window {
	return &window{
		environment: e, capacity: c, byPrefix: make(map[uint64]*flight), rate: minCapacity,
		overtakingTime: distantPast, quorumTime: distantPast, requestTime: distantPast, silenceStart: never,
	}
}

func (w *window) setRate(bytesPerSecond float64) {
	w.pacedBytes, w.paceTime, w.rate = w.countPacedBytes(), w.now, bytesPerSecond
}

// postponeSending lets the next batch wait for the time in which byteCount would be sent.
func (w *window) postponeSending(byteCount float64) { w.pacedBytes, w.paceTime = byteCount, w.now }

func (w *window) getRate() float64 { return w.rate }

// computeProvenRate returns the rate that the quorum's own answers justify, whatever this validator's reception shows: fastGain
// times the acknowledged rate without a queue, and nothing at a queue of queueTarget.
func (w *window) computeProvenRate() float64 {
	age := w.now - w.capacity.latestDelayTime
	if age > quorumDelayLifetime || !w.chain.isSteady(w.now, age+w.capacity.latestDelay) {
		return 0
	}
	queueDelay := max(w.capacity.latestDelay, w.now-w.findOldestRequest(w.overtakingTime)) - w.capacity.getBaseDelay()
	return fastGain * w.acknowledgedRate * min(max(1-float64(queueDelay)/float64(queueTarget), 0), 1)
}

func (w *window) countPacedBytes() float64 {
	return max(w.pacedBytes-w.rate*(w.now-w.paceTime).Seconds(), 0)
}

func (w *window) computeSize() float64 {
	return w.rate * (w.capacity.getTargetDelay() + w.computeAcknowledgmentInterval()).Seconds()
}

func (w *window) isSilent() bool { return w.silenceStart != never }

// getSendTime returns when the next batch may be cut, or never if that waits for an acknowledgment.
func (w *window) getSendTime() time.Duration {
	if w.isSilent() || float64(w.totalCharge) >= w.computeSize() {
		return never
	}
	// The lead covers the resolution of timers.
	return w.paceTime + time.Duration(w.pacedBytes/w.rate*float64(time.Second)) - minAcknowledgmentInterval
}

// openFlight reserves charge for a batch that is about to be built, and reports whether that batch should ask for
// acknowledgments. One request at a time measures the delay, and more keep a busy window open.
func (w *window) openFlight(job *BuildBatch, charge int) (f *flight, requestsAcknowledgment bool) {
	w.pacedBytes, w.paceTime = w.countPacedBytes()+float64(charge), w.now
	w.totalCharge += charge
	f = &flight{job: job, charge: charge, sendTime: never, requestTime: never, probeTime: never}
	isBusy := float64(w.totalCharge) > w.computeSize()/4
	if w.now-w.requestTime >= w.stretchTimeout(w.computeAcknowledgmentInterval()) && (isBusy || w.findOldestRequest(distantPast) == never) {
		f.requestTime, f.isSample, w.requestTime = w.now, true, w.now
	}
	w.flights = append(w.flights, f)
	return f, f.isSample
}

// findOldestRequest returns the earliest requestTime of the flights that were not sent before sendTime, or never.
func (w *window) findOldestRequest(sendTime time.Duration) time.Duration {
	oldest := never
	for _, f := range w.flights {
		if f.sendTime >= sendTime {
			oldest = min(oldest, f.requestTime)
		}
	}
	return oldest
}

// computeQuorumDelay returns the latest one, or the age of an unanswered request if that is more.
func (w *window) computeQuorumDelay() time.Duration {
	return max(w.capacity.latestDelay, w.now-w.findOldestRequest(distantPast))
}

// refundFlight returns the share of its charge that the build has dropped.
func (w *window) refundFlight(f *flight, share float64) {
	refund := int(max(share, 0) * float64(f.charge))
	w.pacedBytes, w.paceTime = max(w.countPacedBytes()-float64(refund), 0), w.now
	f.charge, w.totalCharge = f.charge-refund, w.totalCharge-refund
}

// startFlight notes that the batch of f is broadcast.
func (w *window) startFlight(f *flight, hashPrefix uint64) {
	w.releaseBatch(hashPrefix)
	f.hashPrefix, f.sendTime, w.byPrefix[hashPrefix] = hashPrefix, w.now, f
}

func (w *window) releaseFlight(f *flight) {
	w.flights = slices.DeleteFunc(w.flights, func(other *flight) bool { return other == f })
	w.totalCharge -= f.charge
	if f.sendTime != never {
		delete(w.byPrefix, f.hashPrefix)
	}
}

// releaseBatch ends the flight of a batch that was certified or evicted, if it has one.
func (w *window) releaseBatch(hashPrefix uint64) {
	if f := w.byPrefix[hashPrefix]; f != nil {
		w.releaseFlight(f)
	}
}

// recordSample takes a flight that a quorum has just acknowledged.
func (w *window) recordSample(f *flight) {
	delay := max(w.now-f.sendTime, time.Millisecond)
	// A queue keeps the order, so a late batch that another has overtaken has lost shards or acknowledgments.
	if !f.isSample || f.sendTime < w.overtakingTime && delay > w.capacity.getTargetDelay() {
		return
	}
	w.capacity.recordQuorumDelay(delay)
	w.acknowledgedRate = f.senderRate
	if !w.chain.isRecovering(w.now) {
		w.overtakingTime = max(w.overtakingTime, f.sendTime)
	}
}

// recordAcknowledgment releases the batches that a quorum now holds, and returns the jobs of those that it has lost.
func (w *window) recordAcknowledgment(sender *peer, hashPrefixes []uint64) (lost []*BuildBatch) {
	for _, prefix := range hashPrefixes {
		f := w.byPrefix[prefix]
		if f == nil {
			continue
		}
		f.acknowledgers.add(sender)
		if w.isQuorum(f.acknowledgers.stake) {
			w.recordSample(f)
			w.releaseFlight(f)
		}
	}
	w.responders.add(sender)
	w.responders.add(w.self)
	if !w.isQuorum(w.responders.stake) {
		return nil
	}
	w.responders, w.quorumTime, w.silenceStart = stakeSet{}, w.now, never
	for _, f := range slices.Clone(w.flights) {
		// The others probably have as long a queue of batches as this validator.
		if w.now-f.sendTime > w.stretchTimeout(lossTimeout)+w.capacity.validationWait && w.now-f.probeTime > w.stretchTimeout(w.capacity.getBaseDelay()) {
			if f.isSample {
				w.capacity.recordQuorumDelay(w.now - f.sendTime)
			}
			w.releaseFlight(f)
			lost = append(lost, f.job)
		}
	}
	return lost
}

// probeOverdueBatches asks every validator for the overdue batches, which repairs lost acknowledgments and ends a silence.
func (w *window) probeOverdueBatches(firmSenderCount int) (hasProbed bool) {
	timeout := w.computeTimeout()
	if start := max(w.findOldestRequest(distantPast), w.quorumTime); w.now-start > timeout {
		w.silenceStart = min(w.silenceStart, start)
	}
	if w.now < w.nextProbeTime {
		return false
	}
	overdue := []uint64{}
	for _, f := range w.flights {
		if f.sendTime == never || len(overdue) == maxListedPrefixes {
			continue
		}
		if w.isSilent() || w.now-f.requestTime > timeout || w.now-f.sendTime > w.stretchTimeout(lossTimeout) {
			f.requestTime, f.probeTime = min(f.requestTime, w.now), min(f.probeTime, w.now)
			f.isSample = f.isSample && w.now-w.silenceStart < lossTimeout
			overdue = append(overdue, f.hashPrefix)
		}
	}
	if len(overdue) == 0 && !w.isSilent() {
		return false
	}
	interval := time.Duration(firmSenderCount) * probeInterval
	if w.contention.IsContended() {
		// Every validator answers, so a probe that precedes the answers to the previous one would only delay them.
		interval = max(interval, timeout)
	}
	w.nextProbeTime = w.now + interval
	w.emit(Broadcast{Message: &Probe{HashPrefixes: overdue}})
	return true
}

// isOutboundIsolated reports that the others certify blocks while no quorum answers this validator.
func (w *window) isOutboundIsolated() bool {
	// A block within the base delay may have had its votes before a halt, and one after a halt may precede the answers.
	baseDelay, timeout := w.capacity.getBaseDelay(), w.computeTimeout()
	return w.isSilent() && w.chain.lastBlockTime > w.silenceStart+baseDelay && w.now-w.silenceStart > timeout+baseDelay && w.chain.computeSendingTime(w.now, w.silenceStart) > timeout
}

func (w *window) computeTimeout() time.Duration {
	return w.stretchTimeout(w.capacity.getTargetDelay() + queueTarget)
}
