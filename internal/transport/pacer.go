package transport

import (
	"cmp"
	"math"
	"time"
)

const (
	// baseSendBytesPerSecond is 184 Mbit/s, which the slowest supported link carries.
	baseSendBytesPerSecond = 23_000_000
	// sendBurstBytes holds a full datagram for each of 2,000 peers, and fits the 5 MB that a 200 Mbit/s
	// link queues in 200 ms.
	sendBurstBytes = 3 << 20
	// bulkBurstBytes is the burst of Data and Fetch at the base rate, and grows with the rate. A larger one
	// would wait in the queue of a slow or shared link, where votes cannot overtake it. See journal/fan-out.md.
	bulkBurstBytes = 256 << 10
	// peakBytesPerSecond is 800 Mbit/s, and spreads a burst.
	peakBytesPerSecond = 100_000_000
	// pacingQuantumBytes is the least that the sender waits for, which bounds its wake-ups.
	pacingQuantumBytes = 128 << 10
	// packetHeaderBytes counts IPv6 and UDP headers.
	packetHeaderBytes = 48
)

// Pacer keeps a sender below a peak rate and a sustained rate. Its times count from any fixed origin.
type Pacer struct {
	bytesPerSecond  int
	peak, sustained tokenBucket
}

// NewPacer returns a Pacer for Config.SendBytesPerSecond.
func NewPacer(bytesPerSecond int) Pacer {
	return Pacer{bytesPerSecond: cmp.Or(bytesPerSecond, baseSendBytesPerSecond)}
}

func (p *Pacer) getBulkBurstBytes() int {
	return max(bulkBurstBytes, p.bytesPerSecond/(baseSendBytesPerSecond/bulkBurstBytes))
}

func (p *Pacer) getPeakLimit() rateLimit {
	return rateLimit{perSecond: max(peakBytesPerSecond, 2*p.bytesPerSecond), burst: p.getBulkBurstBytes()}
}

// GetReadyTime returns when channel may send length bytes.
func (p *Pacer) GetReadyTime(channel Channel, length int) instant {
	limit := rateLimit{perSecond: p.bytesPerSecond, burst: p.getBulkBurstBytes()}
	if channel != Data && channel != Fetch {
		limit.burst += sendBurstBytes - bulkBurstBytes
	}
	return max(p.peak.getReadyTime(p.getPeakLimit(), length), p.sustained.getReadyTime(limit, length))
}

// RecordPacket counts a packet with a UDP payload of length bytes.
func (p *Pacer) RecordPacket(length int, now instant) {
	p.peak.takeTokens(p.getPeakLimit(), length+packetHeaderBytes, now)
	p.sustained.takeTokens(rateLimit{perSecond: p.bytesPerSecond}, length+packetHeaderBytes, now)
}

const (
	// A round of rateControl sends for rateRoundTime, pings up to rateSamplePeers, and ends with the answers of
	// most of them or after rateRoundTimeout.
	rateRoundTime    = 50 * time.Millisecond
	rateRoundTimeout = 2 * time.Second
	rateSamplePeers  = 5
	// The rate rises while more than highUtilization of it is used, and falls while less than lowUtilization is.
	highUtilization, lowUtilization = 0.6, 0.25
	// The rate rises only below emptyQueueDelay, and falls above fullQueueDelay.
	emptyQueueDelay, fullQueueDelay = 10 * time.Millisecond, 25 * time.Millisecond
	// If the link is full already, an increase adds increaseQueueDelay to its queue before the next round ends.
	// For congestionMemory after a decrease, it adds a quarter of that.
	increaseQueueDelay = 40 * time.Millisecond
	congestionMemory   = 5 * time.Second
	// clockDriftDivisor lets a lowest delay rise by 500 ppm, which covers the drift between two clocks.
	clockDriftDivisor = 2000
)

// rateControl raises the Pacer's rate above the base while the demand needs that and the outbound link has
// no queue. A backlog then waits in this validator, where consensus messages overtake it. See journal/pacing.md.
type rateControl struct {
	isFixed bool
	// The round began at startedAt, when Stats.SentBytes was startBytes.
	startedAt, decreasedAt instant
	startBytes             uint64
	// pingedAt is the timestamp of the round's pings, or 0. awaitedCount more pongs end the round.
	pingedAt     instant
	awaitedCount int
	// queueDelay is the lowest among the pongs, because a queue on the outbound link delays every peer.
	queueDelay, lastQueueDelay time.Duration
}

// lowestDelay is the lowest one-way delay to a peer. It includes the offset between the two clocks.
type lowestDelay struct {
	delay      time.Duration
	measuredAt instant
}

// recordDelay returns the distance of sample from the lowest delay. A much lower sample shows jitter, which
// hides a queue and so counts as one.
func (l *lowestDelay) recordDelay(sample time.Duration, now instant) time.Duration {
	if l.measuredAt == 0 {
		l.delay, l.measuredAt = sample+emptyQueueDelay, now
	}
	lowest := l.delay + (now-l.measuredAt)/clockDriftDivisor
	l.delay, l.measuredAt = min(lowest, sample), now
	return (sample - lowest).Abs()
}

func (t *Transport) getUtilization(now instant) float64 {
	return float64(t.stats.SentBytes-t.rate.startBytes) / float64(t.pacer.bytesPerSecond) / (now - t.rate.startedAt).Seconds()
}

func (t *Transport) startRateRound(now instant) {
	t.rate.startedAt, t.rate.startBytes, t.rate.pingedAt = now, t.stats.SentBytes, 0
}

// advanceRateRound sends no ping while the base rate is enough.
func (t *Transport) advanceRateRound(now instant) {
	control := &t.rate
	switch {
	case control.isFixed || now-control.startedAt < rateRoundTime:
	case now-control.startedAt > rateRoundTimeout:
		t.startRateRound(now)
	case control.pingedAt != 0:
	case t.pacer.bytesPerSecond == baseSendBytesPerSecond && t.getUtilization(now) < highUtilization:
		t.startRateRound(now)
	default:
		// The offset keeps the timestamp apart from those of other pings that are sent now.
		control.pingedAt, control.queueDelay = now-4, math.MaxInt64
		pingCount := 0
		for _, p := range t.ring {
			if pingCount < rateSamplePeers && p.isReachable() {
				t.sendPing(p, p.current.address, controlPing, control.pingedAt, 0)
				pingCount++
			}
		}
		control.awaitedCount = pingCount/2 + 1
	}
}

func (t *Transport) receiveRatePong(timestamp instant, queueDelay time.Duration, now instant) {
	control := &t.rate
	if timestamp != control.pingedAt {
		return
	}
	control.queueDelay = min(control.queueDelay, queueDelay)
	if control.awaitedCount--; control.awaitedCount > 0 {
		return
	}
	roundTime, utilization, factor := (now - control.startedAt).Seconds(), t.getUtilization(now), 1.0
	switch {
	case control.queueDelay > fullQueueDelay && control.queueDelay < control.lastQueueDelay-emptyQueueDelay:
		// The queue is draining already.
	case control.queueDelay > fullQueueDelay:
		factor, control.decreasedAt = max(1-control.queueDelay.Seconds()/roundTime, 0.7), now
	case utilization < lowUtilization:
		factor = 0.95
	case utilization > highUtilization && control.queueDelay < emptyQueueDelay:
		increase := min(increaseQueueDelay.Seconds()/roundTime, 0.5)
		if now-control.decreasedAt < congestionMemory {
			increase /= 4
		}
		factor += increase
	}
	control.lastQueueDelay = control.queueDelay
	t.pacer.bytesPerSecond = max(int(factor*float64(t.pacer.bytesPerSecond)), baseSendBytesPerSecond)
	t.startRateRound(now)
}
