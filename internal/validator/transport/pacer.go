package transport

import (
	"cmp"
	"time"
)

const (
	// initialSendBytesPerSecond fits the slowest supported link, of 100 Mbit/s.
	initialSendBytesPerSecond = 11_500_000
	// Data and Fetch have a burst of bulkBurstTime at the rate, and at least minBulkBurstBytes. A larger one would
	// wait in the queue of a slow or shared link, where votes cannot overtake it. See journal/decisions/fan-out.md.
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

// tokenBucket counts bytes, and may be overdrawn. It replaces rate.Limiter, whose mutex and time.Time arithmetic took
// most of a packet's scheduling time.
type tokenBucket struct{ rate, burst, tokens float64 }

func (b *tokenBucket) refill(elapsed time.Duration) {
	b.tokens = min(b.tokens+float64(elapsed)*1e-9*b.rate, b.burst)
}

// getRefillTime returns the time until the bucket holds tokens, which is negative if it holds more.
func (b *tokenBucket) getRefillTime(tokens int) time.Duration {
	return time.Duration((float64(tokens) - b.tokens) / b.rate * float64(time.Second))
}

// Pacer keeps a sender below a sustained rate and a peak rate. Its times count from any fixed origin.
type Pacer struct {
	bytesPerSecond  int
	peak, sustained tokenBucket
	spreader        spreader
	// updatedAt is the time of the buckets' tokens.
	updatedAt instant
	// sentBytes is cumulative, and includes packetHeaderBytes for each packet.
	sentBytes int
	// Data and Fetch may overdraw the sustained bucket by probeBurstBytes, and send nothing before pausedUntil.
	probeBurstBytes int
	pausedUntil     instant
}

// NewPacer returns a Pacer for Config.SendBytesPerSecond.
func NewPacer(bytesPerSecond int) Pacer {
	var p Pacer
	p.setRate(cmp.Or(bytesPerSecond, initialSendBytesPerSecond), 0)
	p.peak.tokens, p.sustained.tokens = minBulkBurstBytes, minBulkBurstBytes
	return p
}

// computeBytes returns what the sustained rate sends in duration.
func (p *Pacer) computeBytes(duration time.Duration) int {
	return int(duration.Seconds() * float64(p.bytesPerSecond))
}

func (p *Pacer) refillBuckets(now instant) {
	if now > p.updatedAt {
		p.peak.refill(now - p.updatedAt)
		p.sustained.refill(now - p.updatedAt)
		p.spreader.refill(now - p.updatedAt)
		p.updatedAt = now
	}
}

func (p *Pacer) setRate(bytesPerSecond int, now instant) {
	p.refillBuckets(now)
	p.bytesPerSecond = bytesPerSecond
	rate, burst := float64(bytesPerSecond), float64(max(p.computeBytes(bulkBurstTime), minBulkBurstBytes))
	p.sustained = tokenBucket{rate: rate, burst: burst, tokens: min(p.sustained.tokens, burst)}
	p.peak = tokenBucket{rate: peakRateFactor * rate, burst: burst, tokens: min(p.peak.tokens, burst)}
}

// setProbeBurst lets byteCount leave early, at factor times the rate.
func (p *Pacer) setProbeBurst(byteCount int, factor float64, now instant) {
	p.refillBuckets(now)
	p.probeBurstBytes, p.peak.rate = byteCount, factor*float64(p.bytesPerSecond)
}

// spendPeakBurst leaves only keptBytes of the peak bucket's burst, which would by itself fill a short queue.
func (p *Pacer) spendPeakBurst(keptBytes int, now instant) {
	p.refillBuckets(now)
	p.peak.tokens = min(p.peak.tokens, float64(keptBytes))
}

// GetReadyTime returns when channel may send length bytes.
func (p *Pacer) GetReadyTime(channel Channel, length int) instant {
	overdraft, earliest := p.probeBurstBytes, p.pausedUntil
	if channel != Data && channel != Fetch {
		overdraft, earliest = p.computeBytes(consensusBurstTime), 0
	}
	if p.spreader.rate > 0 && p.probeBurstBytes == 0 && channel != Control {
		earliest = max(earliest, p.updatedAt+p.spreader.getRefillTime(length))
	}
	return max(earliest, p.updatedAt+max(p.peak.getRefillTime(length), p.sustained.getRefillTime(length-overdraft)))
}

// RecordPacket counts a packet with a UDP payload of length bytes.
func (p *Pacer) RecordPacket(length int, now instant) {
	p.refillBuckets(now)
	byteCount := length + packetHeaderBytes
	p.sentBytes += byteCount
	p.peak.tokens -= float64(byteCount)
	p.sustained.tokens -= float64(byteCount)
	p.spreader.tokens -= float64(byteCount)
}
