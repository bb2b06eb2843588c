package node

import (
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/fairqueue"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// A message costs one unit, and one more for each costUnitBytes of its encoding.
	costUnitBytes = 1 << 10
	// A sender may queue baseBacklogCost, which holds its messages of a few rounds, plus its weight's share
	// of weightedBacklogCost. Its last message may exceed that.
	baseBacklogCost, weightedBacklogCost = 64, 4096
	// evenWeightShare is the weight that is divided evenly, so that a peer without stake is served too.
	evenWeightShare = 0.1
)

// Label values of dovetail_consensus_dropped_messages_total.
const (
	dropMalformed     = "malformed"
	dropQueueFull     = "queue_full"
	dropSenderIgnored = "sender_ignored"
	dropResponseLimit = "response_limit"
)

// messageQueue holds the consensus messages that the core has not handled yet. Each sender has its own
// capacity, and a backlog is served by start-time fair queueing, weighted by stake. Senders that flood
// thus lose only their own messages, and get about their stake's share of the core, whatever their number.
type messageQueue struct {
	// ready has an element while a message may be queued.
	ready chan struct{}

	mutex      sync.Mutex
	senders    []senderState // by validator ID
	evenWeight float64
	messages   fairqueue.Queue[protocol.ValidatorID, consensus.MessageReceived]
}

type senderState struct {
	stakeWeight  float64
	ignoredUntil time.Duration
}

func newMessageQueue() *messageQueue {
	return &messageQueue{ready: make(chan struct{}, 1), evenWeight: evenWeightShare}
}

func computeMessageCost(size int) int { return 1 + size/costUnitBytes }

// getSender needs q.mutex. The transport authenticates id, so it is below protocol.MaxValidators.
func (q *messageQueue) getSender(id protocol.ValidatorID) *senderState {
	if missingCount := int(id) + 1 - len(q.senders); missingCount > 0 {
		q.senders = append(q.senders, make([]senderState, missingCount)...)
	}
	return &q.senders[id]
}

// setStakes replaces the senders' weights with those of validators.
func (q *messageQueue) setStakes(validators []protocol.Validator) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var totalStake uint64
	for index := range validators {
		totalStake += validators[index].Stake
	}
	for index := range q.senders {
		q.senders[index].stakeWeight = 0
	}
	for index := range validators {
		q.getSender(validators[index].ID).stakeWeight = (1 - evenWeightShare) * float64(validators[index].Stake) / float64(totalStake)
	}
	q.evenWeight = evenWeightShare / float64(len(validators))
}

// getWeight returns the share of id in resources that peers compete for. The validators' weights sum to 1.
func (q *messageQueue) getWeight(id protocol.ValidatorID) float64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.getSender(id).stakeWeight + q.evenWeight
}

// ignoreSender makes findDropCause refuse the messages of id before the monotonic time until.
func (q *messageQueue) ignoreSender(id protocol.ValidatorID, until time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.getSender(id).ignoredUntil = until
}

// findDropCause returns why a message of id must be dropped at the monotonic time now, or "". It is
// separate from pushMessage, so that a dropped message is not decoded.
func (q *messageQueue) findDropCause(id protocol.ValidatorID, now time.Duration) string {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch sender := q.getSender(id); {
	case now < sender.ignoredUntil:
		return dropSenderIgnored
	case q.messages.GetFlow(id).GetTotalCost() >= baseBacklogCost+int(sender.stakeWeight*weightedBacklogCost):
		return dropQueueFull
	}
	return ""
}

// pushMessage queues a message for which findDropCause returned "".
func (q *messageQueue) pushMessage(event consensus.MessageReceived) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	item := &fairqueue.Item[consensus.MessageReceived]{Value: event, Cost: computeMessageCost(event.Size)}
	q.messages.Push(event.From, q.getSender(event.From).stakeWeight+q.evenWeight, item)
	q.signalReady()
}

// popMessage returns the next message. Its one caller has received from q.ready.
func (q *messageQueue) popMessage() consensus.MessageReceived {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	next := q.messages.Pop().Value
	if !q.messages.IsEmpty() {
		q.signalReady()
		return next
	}
	q.messages.ResetIfEmpty() // so earlier traffic does not count against a sender
	// A push since the caller's receive may have signalled the message that is returned now.
	select {
	case <-q.ready:
	default:
	}
	return next
}

func (q *messageQueue) signalReady() {
	select {
	case q.ready <- struct{}{}:
	default:
	}
}
