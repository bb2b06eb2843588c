package transport_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Each of the three peers is offered 14.5 MB/s for a second, and the sending rate is 11.5 MB/s.
func TestSendingRateNeitherCountsNorDelaysSiblings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const remoteID, tickCount, shardsPerTick, minRemoteCount = 3, 100, 100, 7500
		cluster := transporttest.NewCluster(t, remoteID+1, transporttest.Conditions{})
		sender, counts := cluster.Transports[0], make([]atomic.Int64, remoteID+1)
		sender.FixSendRate()
		sender.SetSiblings([]protocol.ValidatorID{1, 2})
		for id, receiver := range cluster.Transports {
			receiver.Handle(transport.Data, func(protocol.ValidatorID, []byte) { counts[id].Add(1) })
		}
		for range tickCount {
			for range shardsPerTick {
				sender.Broadcast(transport.Data, make([]byte, transport.MaxPayload))
			}
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(20 * time.Millisecond)
		if first, second := counts[1].Load(), counts[2].Load(); min(first, second) < tickCount*shardsPerTick {
			t.Errorf("the siblings got %d and %d shards, expected %d each", first, second, tickCount*shardsPerTick)
		}
		if count := counts[remoteID].Load(); count < minRemoteCount || count > minRemoteCount*11/10 {
			t.Errorf("the remote peer got %d shards, expected %d and at most a tenth more", count, minRemoteCount)
		}
	})
}
