package node

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The first faultyCount of senderCount validators hold 30% of the stake.
const faultyCount, senderCount = 700, 1000

func newSkewedQueue() *messageQueue {
	validators := make([]protocol.Validator, senderCount)
	for index := range validators {
		validators[index] = protocol.Validator{ID: protocol.ValidatorID(index), Stake: 49}
		if index < faultyCount {
			validators[index].Stake = 9
		}
	}
	queue := newMessageQueue()
	queue.setStakes(validators)
	return queue
}

func offerMessage(queue *messageQueue, from protocol.ValidatorID, size int) bool {
	isAccepted := queue.findDropCause(from, 0) == ""
	if isAccepted {
		queue.pushMessage(consensus.MessageReceived{From: from, Size: size})
	}
	return isAccepted
}

func takeMessage(queue *messageQueue) consensus.MessageReceived {
	<-queue.ready
	return queue.popMessage()
}

// fillQueue offers messages of the first count validators, until each has had one refused.
func fillQueue(queue *messageQueue, count protocol.ValidatorID, size int) {
	for isAnyAccepted := true; isAnyAccepted; {
		isAnyAccepted = false
		for from := range count {
			isAnyAccepted = offerMessage(queue, from, size) || isAnyAccepted
		}
	}
}

func TestFloodOfManySmallValidatorsNeitherDisplacesNorDelaysVotes(t *testing.T) {
	queue := newSkewedQueue()
	fillQueue(queue, faultyCount, 100)
	for range 10 * faultyCount {
		offerMessage(queue, takeMessage(queue).From, 100)
	}
	const voteCount = senderCount - faultyCount
	for from := range protocol.ValidatorID(voteCount) {
		if !offerMessage(queue, faultyCount+from, 100) {
			t.Fatalf("the vote of validator %d was dropped", faultyCount+from)
		}
	}
	for floodCount, servedCount := 0, 0; servedCount < voteCount; {
		if takeMessage(queue).From >= faultyCount {
			servedCount++
		} else if floodCount++; floodCount > faultyCount {
			t.Fatalf("%d flood messages preceded a vote, expected at most one of each flooding validator", floodCount)
		}
	}
}

func TestBacklogIsServedByStakeAndSize(t *testing.T) {
	for _, floodSize := range []int{100, 8 * costUnitBytes} {
		queue := newSkewedQueue()
		fillQueue(queue, faultyCount, floodSize)
		fillQueue(queue, senderCount, 100)
		faultyCost, totalCost := 0, 0
		for range 100 * senderCount {
			event := takeMessage(queue)
			offerMessage(queue, event.From, event.Size)
			cost := computeMessageCost(event.Size)
			if totalCost += cost; event.From < faultyCount {
				faultyCost += cost
			}
		}
		// Their weight is 0.9 * 30% + 0.1 * 70%.
		if share := float64(faultyCost) / float64(totalCost); share < 0.31 || share > 0.38 {
			t.Errorf("with size %d, 30%% of stake got a share of %.3f, expected about 0.34", floodSize, share)
		}
	}
}

func TestQueueIsBoundedAndKeepsEachSendersOrder(t *testing.T) {
	queue := newSkewedQueue()
	fillQueue(queue, senderCount+1, 100) // The last sender has no stake.
	if count, limit := queue.messages.Len(), (senderCount+1)*baseBacklogCost+weightedBacklogCost; count > limit {
		t.Errorf("the queue holds %d messages, expected at most %d", count, limit)
	}
	for len(queue.ready) > 0 {
		takeMessage(queue)
	}
	for size := range 10 {
		offerMessage(queue, senderCount, size)
	}
	for expected := range 10 {
		if event := takeMessage(queue); event.From != senderCount || event.Size != expected {
			t.Fatalf("message %d is %+v", expected, event)
		}
	}
}

func readCounter(t *testing.T, counter prometheus.Counter) float64 {
	var metric dto.Metric
	require.NoError(t, counter.Write(&metric))
	return metric.Counter.GetValue()
}

// encodeForgedVote returns a vote in the name of validator 0, which is a failure of any other sender.
func encodeForgedVote() []byte { return consensus.EncodeMessage(new(consensus.PrepareVote)) }

// driveConsensus runs the consensus goroutine of n during use.
func driveConsensus(t testing.TB, n *node, use func()) {
	ctx, cancel := context.WithCancel(t.Context())
	core := require.Value(n.newCore(ctx))
	n.tasks = new(errgroup.Group)
	n.tasks.Go(func() error { return n.runConsensus(ctx, core) })
	defer func() {
		cancel()
		require.NoError(t, n.tasks.Wait())
	}()
	use()
}

func TestMessagesOfAnIgnoredSenderAreDroppedBeforeDecoding(t *testing.T) {
	inspectNode(t, Options{}, func(n *node, _ *devnet.Network) {
		driveConsensus(t, n, func() {
			require.WaitUntil(t, "a message of the faulty sender is dropped", func() bool {
				n.receiveConsensusMessage(1, encodeForgedVote())
				return readCounter(t, n.metrics.droppedMessages.WithLabelValues(dropSenderIgnored)) > 0
			})
		})
		n.receiveConsensusMessage(1, []byte("malformed"))
		n.receiveConsensusMessage(2, []byte("malformed"))
		if count := readCounter(t, n.metrics.droppedMessages.WithLabelValues(dropMalformed)); count != 1 {
			t.Errorf("%v messages were decoded, expected only that of the other sender", count)
		}
		if cause := n.messages.findDropCause(1, time.Hour); cause == dropSenderIgnored {
			t.Error("the sender is still ignored after the core has forgotten its failures")
		}
	})
}
