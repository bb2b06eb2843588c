package mempool

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestInboxKeepsTheOldestMessagesAndCountsTheRest(t *testing.T) {
	const excessCount = 3
	p, encoded := &Pool{inbox: make(chan *dataplane.MessageReceived, maxInboxLength)}, dataplane.AppendMessage(nil, new(dataplane.Unsubscribe))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range maxInboxLength + excessCount {
		p.receiveMessage(protocol.ValidatorID(index), encoded)
	}
	if len(p.inbox) != maxInboxLength || p.droppedCount.Load() != excessCount {
		t.Fatalf("it holds %d messages and dropped %d, expected %d and %d", len(p.inbox), p.droppedCount.Load(), maxInboxLength, excessCount)
	}
	for index := range protocol.ValidatorID(maxInboxLength) {
		if message := <-p.inbox; message.From != index {
			t.Fatalf("message %d is from validator %d", index, message.From)
		}
	}
}
