package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"time"
)

const (
	// writeErrorLogInterval spaces the log lines about packets that the host refuses.
	writeErrorLogInterval = time.Minute
	// ConsensusTurnPackets is a peer's turn on the Consensus channel. It holds a priority and a proposal, so
	// that the first peers have both while the last have neither.
	ConsensusTurnPackets = 4
	// bulkTurnPackets is the turn on other channels. The socket sends consecutive packets for one peer as one.
	bulkTurnPackets = 16
)

func (t *Transport) runSender(ctx context.Context) {
	packets := NewPackets(batchPackets)
	timer := time.NewTimer(0)
	defer timer.Stop()
	var timerDue, lastErrorLog instant
	for ctx.Err() == nil {
		count, due := t.buildPackets(packets)
		if count > 0 {
			err := t.socket.Write(packets[:count])
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil && t.readClock()-lastErrorLog > writeErrorLogInterval {
				lastErrorLog = t.readClock()
				t.logger.Warn("cannot write to the peer socket", "error", err)
			}
		}
		if count == len(packets) {
			continue
		}
		if due != timerDue {
			timerDue = due
			timer.Reset(due - t.readClock())
		}
		select {
		case <-ctx.Done():
		case <-t.wakeSender:
		case <-timer.C:
			timerDue = 0
		}
	}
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
	t.advanceRateControl(now)
	recordPacket := func() {
		length := len(packets[count].Data)
		t.pacer.RecordPacket(length, now)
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
		order := t.getChannelOrder()
		index := slices.IndexFunc(order[:], func(channel Channel) bool { return t.readyPeers[channel].getLength() > 0 })
		if index < 0 {
			t.advanceRateControl(now)
			break
		}
		channel := order[index]
		if t.pacer.GetReadyTime(channel, MaxDatagram) > now {
			t.advanceRateControl(now)
			return count, min(t.nextMaintenance, t.pacer.GetReadyTime(channel, t.rate.getQuantumBytes()))
		}
		if t.buildNextPacket(channel, &packets[count], now) {
			recordPacket()
		}
	}
	return count, t.nextMaintenance
}

// buildNextPacket serves the peer whose turn it is on channel, and reports whether it had anything to send.
func (t *Transport) buildNextPacket(channel Channel, packet *Packet, now instant) (isBuilt bool) {
	if channel == Data {
		if t.isDirectTurn = !t.isDirectTurn && t.directPeers.getLength() > 0; t.isDirectTurn {
			p := t.directPeers.popItem()
			isBuilt, p.queues[Data].isDirect = t.buildDataPacket(p, packet, now), false
			t.expediteData(p)
			return isBuilt
		}
	}
	isBuilt = t.buildDataPacket(t.readyPeers[channel].peekItem(), packet, now)
	t.advanceTurn(channel)
	return isBuilt
}

// advanceTurn counts a packet of the first ready peer of channel, and ends its turn if that is due.
func (t *Transport) advanceTurn(channel Channel) {
	p := t.readyPeers[channel].peekItem()
	queue := &p.queues[channel]
	hasMore := queue.getLength() > 0 && p.current != nil
	turnLimit := bulkTurnPackets
	if channel == Consensus {
		turnLimit = ConsensusTurnPackets
	}
	if t.turnPackets[channel]++; hasMore && t.turnPackets[channel] < turnLimit {
		return
	}
	t.turnPackets[channel] = 0
	t.readyPeers[channel].popItem()
	if hasMore {
		t.readyPeers[channel].pushItem(p)
	} else {
		queue.isReady = false
		t.readyBytes[channel] -= int(queue.queuedBytes)
	}
}

// getChannelOrder returns the channels by priority. Data and Fetch take turns by bytes, because under
// overload a round needs the batches of its proposal more than it needs new ones.
func (t *Transport) getChannelOrder() [queueCount]Channel {
	if t.dataLeadBytes > 0 {
		return [queueCount]Channel{controlChannel, Consensus, Fetch, Data}
	}
	return [queueCount]Channel{controlChannel, Consensus, Data, Fetch}
}

// buildDataPacket coalesces whatever fits from all of p's queues, and reports whether there was any.
func (t *Transport) buildDataPacket(p *peer, packet *Packet, now instant) bool {
	if p.current != nil && p.current.isExhausted() {
		p.current = nil
	}
	if p.current == nil {
		return false
	}
	data := packet.Data[:dataHeaderBytes]
	var frameBytes [queueCount]int
	for _, channel := range t.getChannelOrder() {
		length := len(data)
		data = t.appendFrames(data, p, channel, now)
		frameBytes[channel] = len(data) - length
	}
	t.dataLeadBytes = min(max(t.dataLeadBytes+frameBytes[Data]-frameBytes[Fetch], -MaxDatagram), MaxDatagram)
	if len(data) == dataHeaderBytes {
		return false
	}
	packet.Address, packet.Data = p.current.address, t.sealFrames(p, p.path.padForConfirmation(data, now))
	return true
}

// sealFrames sets the packet flags and encrypts packet for p's current session.
func (t *Transport) sealFrames(p *peer, packet []byte) []byte {
	if p.path.mustConfirm {
		packet[dataHeaderBytes] |= fullSizeFlag
		p.path.mustConfirm = false
	}
	if p.isUnheard() {
		packet[dataHeaderBytes] |= unheardFlag
	}
	if p.current.sendCounter >= rekeyPackets {
		p.needsRekey = true
	}
	return p.current.sealPacket(packet, &t.sendNonce)
}

func (t *Transport) appendFrames(packet []byte, p *peer, channel Channel, now instant) []byte {
	queue, maxDatagram := &p.queues[channel], p.path.getMaxDatagram()
	maxPayload := maxDatagram - packetOverheadBytes
	maxFragment := maxPayload - fragmentHeaderBytes
	for t.dropExpiredMessages(channel, queue, now); queue.getLength() > 0; {
		message := queue.peekItem()
		freeBytes := maxDatagram - tagBytes - frameHeaderBytes - len(packet)
		if len(message.data) <= maxPayload {
			if len(message.data) > freeBytes {
				break
			}
			packet = append(appendFrameHeader(packet, channel, 0, len(message.data)), message.data...)
		} else {
			fragment := message.data[int(queue.nextFragment)*maxFragment:]
			fragment = fragment[:min(len(fragment), maxFragment)]
			if fragmentHeaderBytes+len(fragment) > freeBytes {
				break
			}
			fragmentCount := uint8((len(message.data) + maxFragment - 1) / maxFragment)
			packet = appendFrameHeader(packet, channel, fragmentFlag, fragmentHeaderBytes+len(fragment))
			packet = append(binary.BigEndian.AppendUint32(packet, message.messageID), queue.nextFragment, fragmentCount)
			packet = append(packet, fragment...)
			if queue.nextFragment++; queue.nextFragment < fragmentCount {
				break
			}
		}
		t.channelStats[channel].SentMessages++
		t.channelStats[channel].SentBytes += uint64(len(message.data))
		t.removeFirstMessage(channel, queue)
	}
	return packet
}
