package mempool

import (
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxInboxLength shards take 1 Gbit/s about 350 ms, which is just under the queueing delay at which senders slow down.
// A shorter inbox would turn one long wait for the core into loss, which senders answer with more parity.
const maxInboxLength = 1 << 15

// receiveMessage never waits for p.mutex, because consensus messages wait behind it in the socket.
func (p *Pool) receiveMessage(from protocol.ValidatorID, data []byte) {
	message, err := p.decoder.Decode(data)
	if err != nil {
		return
	}
	if len(p.inbox) == 0 && p.mutex.TryLock() {
		p.received = dataplane.MessageReceived{From: from, Message: message}
		p.handleEvent(&p.received)
		p.mutex.Unlock()
		return
	}
	select {
	case p.inbox <- newQueuedMessage(from, message):
	default:
		p.droppedCount.Add(1)
	}
}

// queuedMessage is an element of the inbox. A shard is copied into it, because a decoded one aliases its packet.
type queuedMessage struct {
	dataplane.MessageReceived
	shard      dataplane.ShardMessage
	shardBytes []byte
}

var queuedMessages = sync.Pool{New: func() any { return new(queuedMessage) }}

func newQueuedMessage(from protocol.ValidatorID, message dataplane.Message) *queuedMessage {
	m := queuedMessages.Get().(*queuedMessage)
	m.From, m.Message = from, message
	if shard, isShard := message.(*dataplane.ShardMessage); isShard {
		m.shardBytes = append(append(m.shardBytes[:0], shard.Proof...), shard.Data...)
		m.shard, m.Message = *shard, &m.shard
		m.shard.Proof, m.shard.Data = m.shardBytes[:len(shard.Proof)], m.shardBytes[len(shard.Proof):]
	}
	return m
}

// drainInbox handles first and the messages behind it.
func (p *Pool) drainInbox(first *queuedMessage) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.handleQueuedMessage(first)
	for range len(p.inbox) {
		p.handleQueuedMessage(<-p.inbox)
	}
}

func (p *Pool) handleQueuedMessage(m *queuedMessage) {
	p.handleEvent(&m.MessageReceived)
	m.Message = nil
	queuedMessages.Put(m)
}

// openCodeword also accepts the sender's key of the next epoch, and that of a recent block, because validators do not change
// epochs at the same moment.
func (p *Pool) openCodeword(sender *protocol.Validator, shard *erasure.Shard) dataplane.Codeword {
	if codeword := erasure.Open(p.network, sender.Keys.Signing, shard); codeword != nil {
		return codeword
	}
	registries, triedKeys := *p.registries.Load(), []protocol.PublicKey{sender.Keys.Signing}
	for _, snapshot := range []*protocol.Snapshot{registries[len(registries)-1].Snapshot, registries[0].Snapshot, registries[0].NextSnapshot} {
		for index := range snapshot.Validators {
			if adjacent := &snapshot.Validators[index]; adjacent.ID == sender.ID && !slices.Contains(triedKeys, adjacent.Keys.Signing) {
				if codeword := erasure.Open(p.network, adjacent.Keys.Signing, shard); codeword != nil {
					return codeword
				}
				triedKeys = append(triedKeys, adjacent.Keys.Signing)
			}
		}
	}
	return nil
}
