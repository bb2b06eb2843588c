package broadcast

import (
	"errors"
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const maxReassignments = 2

// ErrNotValidator reports a Send by a node that is not in the current snapshot.
var ErrNotValidator = errors.New("this node is not in the current snapshot")

// outbound tracks which shards of this validator's own broadcast came back from their relays.
type outbound struct {
	relays        []protocol.ValidatorID // the latest relay of each shard
	echoed        indexSet
	echoCount     int
	attemptTime   time.Time
	reassignments int
	isFinished    bool
}

// Send broadcasts payload, the encoding of the batch with hash. It does not call the local Deliver.
func (b *Broadcaster) Send(payload []byte, hash protocol.Hash) error {
	if len(payload) == 0 || len(payload) > MaxPayloadBytes {
		return fmt.Errorf("payload has %d bytes, expected 1 to %d", len(payload), MaxPayloadBytes)
	}
	b.mutex.Lock()
	// Starting from the wall clock keeps sequence numbers increasing across restarts.
	b.sequence = max(b.sequence+1, uint64(time.Now().UnixMicro()))
	h := header{
		broadcastID: broadcastID{b.self, b.sequence},
		length:      len(payload),
		shardCount:  b.countShards(countDataShards(len(payload))),
		hint:        [hintBytes]byte(hash[:]),
	}
	signer, isAlone := b.signer, len(b.relays.order) == 1
	b.mutex.Unlock()
	if signer == nil {
		return ErrNotValidator
	}

	encoded, root, err := encodePayload(b.config.Network, h, payload)
	if err != nil {
		return err
	}
	if encoded.signature, err = protocol.SignDigest(signer, h.computeDigest(b.config.Network, root)); err != nil {
		return err
	}

	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	relays, probes := b.selectRelays(h.shardCount, now)
	a := &assembly{codeword: encoded, root: root, state: stateComplete, startTime: now, isMeasured: isAlone}
	a.outbound = &outbound{relays: relays, attemptTime: now}
	b.assemblies[h.broadcastID] = a
	b.congestion.addLoad(len(payload), now)
	for index, relay := range relays {
		b.assignShard(a, kindAssign, index, relay)
	}
	// A probe repeats a shard, so the shard count and the measured delivery ratio exclude it.
	for index, relay := range probes {
		b.assignShard(a, kindReassign, index, relay)
	}
	b.statistics.SentPayloads++
	return nil
}

// countShards does not answer congestion with more parity, which would add to it.
func (b *Broadcaster) countShards(dataCount int) int {
	if b.congestion.isEconomizing(time.Now()) {
		return addParity(dataCount, economySurplus, normalDeliveryRatio-b.congestion.baselineLoss)
	}
	return b.conditions.countShards(dataCount)
}

func (b *Broadcaster) assignShard(a *assembly, kind byte, index int, relay protocol.ValidatorID) {
	if relay != b.self {
		b.buffer = a.appendShard(b.buffer[:0], kind, index)
		b.config.Messenger.Send(transport.Data, relay, b.buffer)
		return
	}
	b.buffer = a.appendShard(b.buffer[:0], getRelayedKind(kind), index)
	b.config.Messenger.Broadcast(transport.Data, b.buffer)
	a.outbound.markEchoed(index)
	if kind == kindAssign {
		a.arrived.add(index)
		a.arrivalCount++
	}
}

func (o *outbound) markEchoed(index int) {
	o.echoed.add(index)
	o.echoCount++
}

func (b *Broadcaster) recordEcho(a *assembly, index int, kind byte, from protocol.ValidatorID, now time.Time) {
	if kind == kindRelayed && !a.arrived.has(index) {
		b.conditions.recordEcho(min(now.Sub(a.startTime), maxSpread))
	}
	if o := a.outbound; !o.echoed.has(index) && (o.relays[index] == from || kind == kindRelayed) {
		o.markEchoed(index)
	}
}

// reassignShards marks the relays that missed the echo timeout. If too few shards came back to
// decode, it sends the missing ones through other relays, which spares every receiver a pull.
func (b *Broadcaster) reassignShards(a *assembly, now time.Time) {
	o := a.outbound
	if o.isFinished || now.Sub(o.attemptTime) < b.conditions.computeEchoTimeout() {
		return
	}
	// Under congestion a miss says nothing about its relay, and fewer relays would each upload more.
	isEconomizing := b.congestion.isEconomizing(now)
	var missing []int
	for index, relay := range o.relays {
		if !o.echoed.has(index) {
			missing = append(missing, index)
			if !isEconomizing && !b.peers[relay].lastShardTime.After(o.attemptTime) {
				b.peers[relay].hasMissedShard = true
			}
		}
	}
	if o.echoCount >= a.countDataShards() || o.reassignments >= maxReassignments || isEconomizing && o.reassignments > 0 {
		o.isFinished, a.parity = true, nil
		return
	}
	b.congestion.addLoad(len(missing)*a.computeShardBytes(), now)
	o.attemptTime = now
	o.reassignments++
	relays, _ := b.selectRelays(len(missing), now)
	for position, index := range missing {
		o.relays[index] = relays[position]
		b.assignShard(a, kindReassign, index, relays[position])
	}
	b.statistics.ReassignedShards += uint64(len(missing))
}
