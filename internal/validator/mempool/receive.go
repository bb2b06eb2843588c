package mempool

import (
	"bytes"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// inboxLength messages, about as many as the socket holds, wait for the core. The rest are dropped.
const inboxLength = 4096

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
	case p.inbox <- dataplane.MessageReceived{From: from, Message: message}:
	default:
	}
}

// runInbox handles the messages that found the core busy.
func (p *Pool) runInbox() {
	var received dataplane.MessageReceived
	for {
		select {
		case <-p.ctx.Done():
			return
		case received = <-p.inbox:
		}
		p.mutex.Lock()
		p.handleEvent(&received)
		for range len(p.inbox) {
			received = <-p.inbox
			p.handleEvent(&received)
		}
		p.mutex.Unlock()
	}
}

func (p *Pool) openCodeword(sender *protocol.Validator, shard *erasure.Shard) dataplane.Codeword {
	if codeword := erasure.Open(p.network, sender.Keys.Signing, shard); codeword != nil {
		return codeword
	}
	return nil
}
