package transport

import (
	"cmp"
	"time"
)

// rateLimit configures a tokenBucket.
type rateLimit struct{ perSecond, burst int }

func (l rateLimit) computeDuration(tokens int) time.Duration {
	return time.Duration(tokens) * time.Second / time.Duration(l.perSecond)
}

// tokenBucket stores only the time at which it is full again, because every peer has several.
// The zero value is full.
type tokenBucket struct{ fullAt instant }

// getReadyTime returns when the bucket holds tokens.
func (b *tokenBucket) getReadyTime(limit rateLimit, tokens int) instant {
	return b.fullAt - limit.computeDuration(limit.burst-tokens)
}

func (b *tokenBucket) takeTokens(limit rateLimit, tokens int, now instant) {
	b.fullAt = max(b.fullAt, now) + limit.computeDuration(tokens)
}

func (b *tokenBucket) tryTakeToken(limit rateLimit, now instant) bool {
	if b.getReadyTime(limit, 1) > now {
		return false
	}
	b.takeTokens(limit, 1, now)
	return true
}

// inboundLimits count the messages and fragments from one peer. A consensus message can cost a
// signature check, and an honest peer sends only a few in a round.
var inboundLimits = [queueCount]rateLimit{
	Consensus:      {perSecond: 300, burst: 1000},
	Data:           {perSecond: 20_000, burst: 10_000},
	Fetch:          {perSecond: 20_000, burst: 10_000},
	controlChannel: {perSecond: 20, burst: 20},
}

var (
	// handshakeLimit counts the key agreements that one peer can cause.
	handshakeLimit = rateLimit{perSecond: 5, burst: 10}
	// replayLimit counts replies to initiations that may be replays. It is separate, so that replays
	// cannot use up handshakeLimit.
	replayLimit = rateLimit{perSecond: 50, burst: 10}
	// peakLimit, in bytes, is 800 Mbit/s.
	peakLimit = rateLimit{perSecond: 100_000_000, burst: 256 << 10}
)

const (
	// defaultSendBytesPerSecond is 184 Mbit/s.
	defaultSendBytesPerSecond = 23_000_000
	// sendBurstBytes holds a full datagram for each of 2,000 peers, and fits the 5 MB that a 200 Mbit/s
	// link queues in 200 ms.
	sendBurstBytes = 3 << 20
	// bulkBurstBytes is the part of the burst that Data and Fetch may use. A larger one would wait in the
	// queue of a slow or shared link, where votes cannot overtake it. See journal/fan-out.md.
	bulkBurstBytes = 256 << 10
	// Up to maxSmallNetworkPeers, one validator can batch much of a sudden load, and needs a larger burst.
	maxSmallNetworkPeers, smallNetworkBulkBurstBytes = 32, 2 << 20
	// pacingQuantumBytes is the least that the sender waits for, which bounds its wake-ups.
	pacingQuantumBytes = 128 << 10
	// packetHeaderBytes counts IPv6 and UDP headers.
	packetHeaderBytes = 48
)

// Pacer keeps a sender below a peak rate and a sustained rate. Its times count from any fixed origin.
type Pacer struct {
	sustainedLimit  rateLimit
	peak, sustained tokenBucket
	isNetworkSmall  bool
}

// NewPacer returns a Pacer for Config.SendBytesPerSecond.
func NewPacer(bytesPerSecond int) Pacer {
	return Pacer{sustainedLimit: rateLimit{perSecond: cmp.Or(bytesPerSecond, defaultSendBytesPerSecond), burst: sendBurstBytes}}
}

// GetReadyTime returns when channel may send length bytes.
func (p *Pacer) GetReadyTime(channel Channel, length int) instant {
	bulkBytes := bulkBurstBytes
	if p.isNetworkSmall {
		bulkBytes = smallNetworkBulkBurstBytes
	}
	reservedBytes := [queueCount]int{Data: sendBurstBytes - bulkBytes, Fetch: sendBurstBytes - bulkBytes}
	return max(p.peak.getReadyTime(p.getPeakLimit(), length), p.sustained.getReadyTime(p.sustainedLimit, reservedBytes[channel]+length))
}

func (p *Pacer) getPeakLimit() rateLimit {
	return rateLimit{perSecond: max(peakLimit.perSecond, p.sustainedLimit.perSecond), burst: peakLimit.burst}
}

// RecordPacket counts a packet with a UDP payload of length bytes.
func (p *Pacer) RecordPacket(length int, now instant) {
	p.peak.takeTokens(p.getPeakLimit(), length+packetHeaderBytes, now)
	p.sustained.takeTokens(p.sustainedLimit, length+packetHeaderBytes, now)
}
