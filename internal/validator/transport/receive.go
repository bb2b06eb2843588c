package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// socketErrorDelay keeps a persistent socket error from using a whole core.
const socketErrorDelay = 100 * time.Millisecond

// receiveGroupPackets are opened under one lock, and then handled.
const receiveGroupPackets = 32

// Once a packet has waited staleReceiveDelay in the socket, Data is discarded until the wait is under
// freshReceiveDelay. A validator that is short of CPU would otherwise see votes and fetched blocks ever later.
const staleReceiveDelay, freshReceiveDelay = 2 * time.Second, 500 * time.Millisecond

// IsDataStale reports whether to discard the Data of a packet that has waited receiveDelay. wasStale is the previous result.
func IsDataStale(wasStale bool, receiveDelay time.Duration) bool {
	return receiveDelay > staleReceiveDelay || wasStale && receiveDelay > freshReceiveDelay
}

// delivery is a message for a handler, which runs without Transport.mutex.
type delivery struct {
	handler Handler
	from    protocol.ValidatorID
	message []byte
}

// inbound belongs to the receive goroutine.
type inbound struct {
	nonce      nonce
	deliveries []delivery
	isStale    bool
}

func (t *Transport) runReceiver(ctx context.Context) {
	poller := socketPoller{socket: t.socket, packets: make([]Packet, ReadBatchPackets)}
	state := &inbound{}
	for ctx.Err() == nil {
		packets, err := poller.readPackets()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.logger.Warn("cannot read the peer socket", "error", err)
			time.Sleep(socketErrorDelay)
		}
		t.deferSenderWakes()
		for group := range slices.Chunk(packets, receiveGroupPackets) {
			t.receivePackets(state, group...)
		}
		t.sendInline()
	}
}

func (t *Transport) receivePackets(state *inbound, packets ...Packet) {
	t.mutex.Lock()
	now := t.readClock()
	for _, packet := range packets {
		t.receivePacket(state, packet, now)
	}
	t.mutex.Unlock()

	for _, item := range state.deliveries {
		item.handler(item.from, item.message)
	}
	clear(state.deliveries)
	state.deliveries = state.deliveries[:0]
}

func (t *Transport) receivePacket(state *inbound, packet Packet, now instant) {
	t.lastReceive, t.receiveDelay = now, min(max(now-packet.ArrivalTime.Sub(t.clockOrigin), 0), maxRoundTrip)
	state.isStale = IsDataStale(state.isStale, t.receiveDelay)
	t.stats.ReceivedPackets++
	t.stats.ReceivedBytes += uint64(len(packet.Data))
	var isAccepted bool
	if len(packet.Data) >= dataHeaderBytes+tagBytes && packet.Data[0]&dataFlag != 0 {
		isAccepted = t.receiveData(state, packet, now)
	} else {
		isAccepted = t.receiveHandshake(packet, now)
	}
	if !isAccepted {
		t.stats.RejectedPackets++
	}
}

func (t *Transport) receiveData(state *inbound, packet Packet, now instant) bool {
	id := sessionID(packet.Data)
	p := t.findPeer(id.getSender())
	if p == nil {
		return false
	}
	used := p.findSession(id)
	if used == nil {
		// The packet is unauthenticated, so it may only hasten a handshake that is needed anyway.
		if !p.isReachable() {
			t.expediteHandshake(p)
		}
		return false
	}
	plaintext, isAuthentic := used.openPacket(packet, &state.nonce)
	if !isAuthentic || len(plaintext) == 0 {
		return false
	}
	used.window.adaptSize(now)
	p.lastHeard, used.lastHeard, p.unansweredCount = now, now, 0
	switch used {
	case p.pending:
		p.pending, p.response = nil, nil
		p.recordRoundTrip(min(now-used.createdAt, maxRoundTrip))
		t.installSession(p, used)
	case p.current:
		// Only a pong shows that the peer hears this validator.
		if plaintext[0]&pingRequestFlag != 0 || p.hasFailedProbe {
			t.requestProbe(p, now)
		}
		if now-used.createdAt > sessionOverlap {
			p.previous = nil
		}
		if p.pending != nil && now-p.pending.createdAt > sessionOverlap {
			p.pending, p.response = nil, nil
		}
	}
	if p.current != nil {
		t.observePath(p, packet, plaintext, now)
	}
	return t.receiveFrames(state, p, id, plaintext, now)
}

// observePath uses the size, source and flags of an authentic packet.
func (t *Transport) observePath(p *peer, packet Packet, plaintext []byte, now instant) {
	// After an outage the flag may describe the earlier path.
	if plaintext[0]&fullSizeFlag != 0 && !t.isPathInDoubt(p, now) {
		t.confirmFullPath(p, now)
	}
	if len(packet.Data) == MaxDatagram {
		p.path.mustConfirm = true
	}
	t.checkSource(p, packet.Address, now)
}

func (t *Transport) receiveFrames(state *inbound, p *peer, id sessionID, plaintext []byte, now instant) bool {
	for len(plaintext) > 0 && plaintext[0] != paddingByte {
		received, rest, isValid := cutFrame(plaintext)
		if !isValid {
			return false
		}
		plaintext = rest
		channel, message := received.channel, received.data
		stats := &t.scheduler.stats[channel]
		if state.isStale && channel == Data {
			stats.StaleDrops++
			continue
		}
		if !t.admitFrame(p, received, now) {
			stats.RateLimitDrops++
			continue
		}
		if received.isFragment {
			if message = t.addFragment(p, id, received, now); message == nil {
				continue
			}
		}
		stats.ReceivedMessages++
		stats.ReceivedBytes += uint64(len(message))
		t.receiveMessage(state, p, channel, message, now)
	}
	return true
}

func (t *Transport) receiveMessage(state *inbound, origin *peer, channel Channel, message []byte, now instant) {
	if channel == Control {
		t.receiveControl(origin, message, now)
		return
	}
	if channel == Consensus {
		if origin, message = t.unwrapConsensusMessage(origin, message, now); origin == nil {
			return
		}
	}
	if handler := t.findHandler(origin, channel); handler != nil {
		state.deliveries = append(state.deliveries, delivery{handler, origin.id, message})
	}
}
