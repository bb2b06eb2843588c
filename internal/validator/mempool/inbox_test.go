package mempool

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestInboxKeepsTheOldestMessagesAndCountsTheRest(t *testing.T) {
	const excessCount = 3
	queue := newInbox()
	for round := range uint64(2) {
		for index := range maxInboxLength + excessCount {
			queue.pushMessage(dataplane.MessageReceived{From: protocol.ValidatorID(index)})
		}
		<-queue.ready
		messages := queue.takeMessages()
		if len(messages) != maxInboxLength || messages[maxInboxLength-1].From != maxInboxLength-1 {
			t.Fatalf("took %d messages, expected the first %d", len(messages), maxInboxLength)
		}
		if actual, expected := queue.droppedCount.Load(), (round+1)*excessCount; actual != expected {
			t.Errorf("dropped %d messages, expected %d", actual, expected)
		}
		if !queue.isEmpty() || len(queue.ready) > 0 {
			t.Error("the inbox is not empty after takeMessages")
		}
	}
}
