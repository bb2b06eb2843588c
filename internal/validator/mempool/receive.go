package mempool

import (
	"bytes"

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
	if shard, isShard := message.(*dataplane.ShardMessage); isShard {
		retained := *shard
		retained.Proof, retained.Data = bytes.Clone(shard.Proof), bytes.Clone(shard.Data)
		message = &retained
	}
	select {
	case p.inbox <- &dataplane.MessageReceived{From: from, Message: message}:
	default:
		p.droppedCount.Add(1)
	}
}

// drainInbox handles first and the messages behind it.
func (p *Pool) drainInbox(first *dataplane.MessageReceived) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.handleEvent(first)
	for range len(p.inbox) {
		p.handleEvent(<-p.inbox)
	}
}

func (p *Pool) openCodeword(sender *protocol.Validator, shard *erasure.Shard) dataplane.Codeword {
	if codeword := erasure.Open(p.network, sender.Keys.Signing, shard); codeword != nil {
		return codeword
	}
	return nil
}
