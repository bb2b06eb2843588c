package mempool

import (
	"bytes"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// receiveMessage never waits for p.mutex, because consensus messages wait behind it in the socket.
func (p *Pool) receiveMessage(from protocol.ValidatorID, data []byte) {
	message, err := p.decoder.Decode(data)
	if err != nil {
		return
	}
	if p.inbox.isEmpty() && p.mutex.TryLock() {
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
	p.inbox.pushMessage(dataplane.MessageReceived{From: from, Message: message})
}

// runInbox handles the messages that found the core busy.
func (p *Pool) runInbox() {
	for {
		select {
		case <-p.ctx.Done():
			return
		case <-p.inbox.ready:
		}
		p.mutex.Lock()
		messages := p.inbox.takeMessages()
		for index := range messages {
			p.handleEvent(&messages[index])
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
