package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// writeErrorLogInterval spaces the log lines about packets that the host refuses.
	writeErrorLogInterval = time.Minute
	maxFinishedPackets    = 4096
)

// outbound is guarded by Transport.mutex.
type outbound struct {
	scheduler *Scheduler
	// packets are finished, and precede those of scheduler.
	packets       fifo[Packet]
	nextMessageID uint32
	sendNonce     nonce
	// While defersWakes, a wake-up of the sender only sets hasDeferredWake.
	defersWakes, hasDeferredWake bool
}

// socketWriter belongs to the goroutine that has taken it from Transport.idleWriter.
type socketWriter struct {
	packets []Packet
	// timerDue is that of Transport.sendTimer.
	timerDue, lastErrorLog instant
}

// newMessage returns a copy with one reference, or nil if data exceeds MaxMessage.
func (t *Transport) newMessage(data []byte) *OutboundMessage {
	if len(data) > MaxMessage {
		t.logger.Error("message exceeds transport.MaxMessage", "length", len(data), "limit", MaxMessage)
		return nil
	}
	t.nextMessageID++
	t.reachability.lastMessageAt = t.readClock()
	return copyMessage(data, t.nextMessageID, t.reachability.lastMessageAt)
}

// enqueuePacket queues a finished handshake or ping, ahead of every channel.
func (t *Transport) enqueuePacket(packet Packet) {
	if t.packets.getLength() < maxFinishedPackets {
		t.packets.pushItem(packet)
		t.requestSend()
	}
}

func (t *Transport) enqueueMessage(channel Channel, p *peer, message *OutboundMessage) {
	if !p.mayUseChannel(channel) || channel == Data && message != nil && !t.admitData(p, message.EnqueuedAt) {
		return
	}
	if t.scheduler.Enqueue(channel, p, message) && p.current == nil {
		t.expediteHandshake(p)
	}
}

func (t *Transport) runSender(ctx context.Context) {
	defer t.sendTimer.Stop()
	for ctx.Err() == nil {
		var hasExpired bool
		select {
		case <-ctx.Done():
		case <-t.wakeSender:
		case <-t.sendTimer.C:
			hasExpired = true
		}
		writer := <-t.idleWriter
		if hasExpired {
			writer.timerDue = 0
		}
		for ctx.Err() == nil && t.writeBatch(writer) {
		}
		t.idleWriter <- writer
	}
}

// writeBatch sends what may leave now, up to writeBatchPackets. It reports whether more may follow at once, and otherwise sets sendTimer.
func (t *Transport) writeBatch(writer *socketWriter) (hasMore bool) {
	count, due := t.buildPackets(writer.packets)
	if count > 0 {
		err := t.socket.Write(writer.packets[:count])
		if errors.Is(err, net.ErrClosed) {
			return false
		}
		if err != nil && t.readClock()-writer.lastErrorLog > writeErrorLogInterval {
			writer.lastErrorLog = t.readClock()
			t.logger.Warn("cannot write to the peer socket", "error", err)
		}
	}
	if count == len(writer.packets) {
		return true
	}
	if due != writer.timerDue {
		writer.timerDue = due
		t.sendTimer.Reset(due - t.readClock())
	}
	return false
}

// buildPackets fills a prefix of packets in priority order, as far as the pacer allows. It returns
// the prefix's length, and the time at which more work is due.
func (t *Transport) buildPackets(packets []Packet) (count int, due instant) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.readClock()
	if now >= t.nextMaintenance {
		t.runMaintenance(now)
	}
	t.scheduler.AdvanceRateControl(now)
	recordPacket := func() {
		length := len(packets[count].Data)
		t.scheduler.RecordPacket(length, now)
		t.stats.SentPackets++
		t.stats.SentBytes += uint64(length)
		count++
	}
	for count < len(packets) && t.packets.getLength() > 0 {
		queued := t.packets.popItem()
		packets[count].Address, packets[count].Data = queued.Address, append(packets[count].Data[:0], queued.Data...)
		recordPacket()
	}
	for count < len(packets) {
		recipient, frames, readyTime := t.scheduler.TakePacket(now)
		if recipient == nil {
			return count, min(t.nextMaintenance, readyTime)
		}
		t.encodePacket(recipient.(*peer), frames, &packets[count], now)
		recordPacket()
	}
	return count, t.nextMaintenance
}

func (t *Transport) encodePacket(p *peer, frames []OutboundFrame, packet *Packet, now instant) {
	data := packet.Data[:dataHeaderBytes]
	for _, next := range frames {
		if next.FragmentCount == 0 {
			data = appendFrameHeader(data, next.Channel, 0, len(next.Data))
		} else {
			data = appendFrameHeader(data, next.Channel, fragmentFlag, fragmentHeaderBytes+len(next.Data))
			data = append(binary.BigEndian.AppendUint32(data, next.Message.messageID), next.fragmentIndex, next.FragmentCount)
		}
		data = append(data, next.Data...)
	}
	packet.Address, packet.Data = p.current.address, t.sealFrames(p, p.path.padForConfirmation(p.padForSegmentation(data), now))
}

// sealFrames sets the packet flags and encrypts packet for p's current session.
func (t *Transport) sealFrames(p *peer, packet []byte) []byte {
	if p.path.mustConfirm {
		packet[dataHeaderBytes] |= fullSizeFlag
		p.path.mustConfirm = false
	}
	if p.isSilentSinceFailure() {
		packet[dataHeaderBytes] |= pingRequestFlag
	}
	if p.current.sendCounter >= rekeyPackets {
		p.needsRekey = true
	}
	return p.current.sealPacket(packet, &t.sendNonce)
}

// linkDriver implements Driver. The Scheduler calls it under Transport.mutex.
type linkDriver struct{ *Transport }

func (d linkDriver) WakeSender() { d.requestSend() }

func (d linkDriver) IsActive(now instant) bool {
	return now-d.reachability.lastMessageAt < reachabilitySampleLifetime
}

func (d linkDriver) GetSession(id protocol.ValidatorID) any {
	if p := d.findPeer(id); p != nil && p.isReachable() {
		return p.current
	}
	return nil
}

func (d linkDriver) SendPing(id protocol.ValidatorID, timestamp instant, datagramBytes int) {
	p := d.findPeer(id)
	d.sendPing(p, p.current.address, controlPing, timestamp, datagramBytes)
}

// SendPadding sends a fragment of a message without fragments, which every receiver discards.
func (d linkDriver) SendPadding(id protocol.ValidatorID, datagramBytes int) {
	if p := d.findPeer(id); !p.current.isExhausted() {
		paddingBytes := datagramBytes - packetOverheadBytes
		packet := appendFrameHeader(make([]byte, dataHeaderBytes, datagramBytes), Data, fragmentFlag, paddingBytes)
		d.enqueuePacket(Packet{Address: p.current.address, Data: d.sealFrames(p, packet[:len(packet)+paddingBytes])})
	}
}
