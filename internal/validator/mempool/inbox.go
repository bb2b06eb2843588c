package mempool

import (
	"sync"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
)

// maxInboxLength shards take 1 Gbit/s about 350 ms, which is just under the queueing delay at which senders slow down.
// A shorter inbox would turn one long wait for the core into loss, which senders answer with more parity.
const maxInboxLength = 1 << 15

// inbox holds the messages that found the core busy. It takes memory only while it has some.
type inbox struct {
	// ready has an element while messages is not empty.
	ready        chan struct{}
	droppedCount atomic.Uint64

	mutex    sync.Mutex
	messages []dataplane.MessageReceived
}

func newInbox() *inbox { return &inbox{ready: make(chan struct{}, 1)} }

func (i *inbox) isEmpty() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return len(i.messages) == 0
}

// pushMessage drops message if the inbox is full.
func (i *inbox) pushMessage(message dataplane.MessageReceived) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if len(i.messages) >= maxInboxLength {
		i.droppedCount.Add(1)
	} else if i.messages = append(i.messages, message); len(i.messages) == 1 {
		i.ready <- struct{}{}
	}
}

// takeMessages must follow each receive from ready.
func (i *inbox) takeMessages() (messages []dataplane.MessageReceived) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	messages, i.messages = i.messages, nil
	return messages
}
