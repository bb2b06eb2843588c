package transport

import (
	"cmp"
	"time"

	"golang.org/x/time/rate"
)

const (
	// initialSendBytesPerSecond fits the slowest supported link, of 100 Mbit/s.
	initialSendBytesPerSecond = 11_500_000
	// Data and Fetch have a burst of bulkBurstTime at the rate, and at least minBulkBurstBytes. A larger one would
	// wait in the queue of a slow or shared link, where votes cannot overtake it. See journal/fan-out.md.
	bulkBurstTime     = 11 * time.Millisecond
	minBulkBurstBytes = 256 << 10
	// Consensus may send consensusBurstTime more, which fits a link's queue of 200 ms.
	consensusBurstTime = 135 * time.Millisecond
	// peakRateFactor times the rate spreads a burst.
	peakRateFactor = 8
	// pacingQuantumBytes is the least that the sender waits for, which bounds its wake-ups.
	pacingQuantumBytes = 128 << 10
	// packetHeaderBytes counts IPv6 and UDP headers.
	packetHeaderBytes = 48
)

// Pacer keeps a sender below a sustained rate and a peak rate. Its times count from any fixed origin.
type Pacer struct {
	bytesPerSecond  int
	peak, sustained *rate.Limiter
	// updatedAt is the time of the limiters' latest change.
	updatedAt instant
	// sentBytes is cumulative, and includes packetHeaderBytes for each packet.
	sentBytes int
	// Data and Fetch may overdraw the sustained limiter by pulseBytes, and send nothing before pausedUntil.
	pulseBytes  int
	pausedUntil instant
}

// NewPacer returns a Pacer for Config.SendBytesPerSecond.
func NewPacer(bytesPerSecond int) Pacer {
	p := Pacer{peak: rate.NewLimiter(1, minBulkBurstBytes), sustained: rate.NewLimiter(1, minBulkBurstBytes)}
	p.setRate(cmp.Or(bytesPerSecond, initialSendBytesPerSecond), 0)
	return p
}

// computeBytes returns what the sustained rate sends in duration.
func (p *Pacer) computeBytes(duration time.Duration) int {
	return int(duration.Seconds() * float64(p.bytesPerSecond))
}

func (p *Pacer) setRate(bytesPerSecond int, now instant) {
	p.bytesPerSecond, p.updatedAt = bytesPerSecond, now
	for limiter, factor := range map[*rate.Limiter]int{p.sustained: 1, p.peak: peakRateFactor} {
		limiter.SetLimitAt(toTime(now), rate.Limit(factor*bytesPerSecond))
		limiter.SetBurstAt(toTime(now), max(p.computeBytes(bulkBurstTime), minBulkBurstBytes))
	}
}

// setPulse lets byteCount leave early, at factor times the rate.
func (p *Pacer) setPulse(byteCount int, factor float64, now instant) {
	p.pulseBytes, p.updatedAt = byteCount, now
	p.peak.SetLimitAt(toTime(now), rate.Limit(factor*float64(p.bytesPerSecond)))
}

// spendPeakBurst leaves only keptBytes of the peak limiter's burst, which would by itself fill a short queue.
func (p *Pacer) spendPeakBurst(keptBytes int, now instant) {
	p.updatedAt = now
	p.peak.ReserveN(toTime(now), max(int(p.peak.TokensAt(toTime(now)))-keptBytes, 0))
}

// getRefillTime returns when limiter holds tokens.
func (p *Pacer) getRefillTime(limiter *rate.Limiter, tokens int) instant {
	missing := float64(tokens) - limiter.TokensAt(toTime(p.updatedAt))
	return p.updatedAt + time.Duration(missing/float64(limiter.Limit())*float64(time.Second))
}

// GetReadyTime returns when channel may send length bytes.
func (p *Pacer) GetReadyTime(channel Channel, length int) instant {
	overdraft, earliest := p.pulseBytes, p.pausedUntil
	if channel != Data && channel != Fetch {
		overdraft, earliest = p.computeBytes(consensusBurstTime), 0
	}
	return max(earliest, p.getRefillTime(p.peak, length), p.getRefillTime(p.sustained, length-overdraft))
}

// RecordPacket counts a packet with a UDP payload of length bytes.
func (p *Pacer) RecordPacket(length int, now instant) {
	p.sentBytes, p.updatedAt = p.sentBytes+length+packetHeaderBytes, now
	p.peak.ReserveN(toTime(now), length+packetHeaderBytes)
	p.sustained.ReserveN(toTime(now), length+packetHeaderBytes)
}
