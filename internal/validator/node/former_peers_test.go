package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const missingHistoryMetric = "dovetail_missing_history_height"

// holderFilter makes holder the only validator with the blocks up to lastHeight: a request to another one names a block that does not exist.
type holderFilter struct {
	transport.Messenger
	holder     protocol.ValidatorID
	lastHeight uint64
}

func (f *holderFilter) Send(channel transport.Channel, to protocol.ValidatorID, data []byte) {
	const kindOffset, keyOffset = 6, 9
	if channel == transport.Fetch && to != f.holder && data[0] == 1 && catchup.Kind(data[kindOffset]) == catchup.KindCertifiedBlock {
		if height, _ := catchup.ParseBlockKey(data[keyOffset:][:8]); height <= f.lastHeight {
			data[keyOffset] = 1
		}
	}
	f.Messenger.Send(channel, to, data)
}

// receiveCounter counts the messages from syncingValidator that are not downloads.
type receiveCounter struct {
	transport.Messenger
	count *atomic.Int64
}

func (c *receiveCounter) Handle(channel transport.Channel, handler transport.Handler) {
	c.Messenger.Handle(channel, func(from protocol.ValidatorID, message []byte) {
		if from == syncingValidator && channel != transport.Fetch {
			c.count.Add(1)
		}
		handler(from, message)
	})
}

func TestRemovedValidatorSuppliesTheHistoryThatOnlyItHasAndReceivesNothing(t *testing.T) {
	t.Parallel()
	const removed protocol.ValidatorID = 4
	spec := devnet.NewSpec(5)
	spec.Parameters.EpochRounds = shortEpochRounds
	var receivedCount atomic.Int64
	nodetest.RunSpec(t, spec, func(id protocol.ValidatorID, options *node.Options) {
		if id == removed {
			options.WrapTransport = func(inner transport.Messenger) transport.Messenger { return &receiveCounter{inner, &receivedCount} }
		}
	}, func(t *testing.T, c *nodetest.Cluster) {
		s := newSyncTest(t, c)
		s.waitUntil("the first segments", func() bool { return s.GetStatus(0).Height >= 3*shortEpochRounds })
		s.settleProposal(protocol.Proposal{Actions: []protocol.Action{{Type: protocol.ActionRemoveValidator, Validator: removed}}})
		time.Sleep(10 * shortEpochRounds * nodetest.RoundInterval)
		s.Isolate(removed)
		s.Restart(syncingValidator, func(_ protocol.ValidatorID, options *node.Options) {
			options.FS, options.MinCheckpointLead = memfs.New(), 2*shortEpochRounds
			options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
				return &holderFilter{Messenger: inner, holder: removed, lastHeight: shortEpochRounds}
			}
		})
		s.waitUntilCurrent()
		// A validator that starts at genesis connects to every validator of genesis.
		time.Sleep(time.Minute)
		if s.ReadMetric(syncingValidator, missingHistoryMetric) == 0 {
			t.Fatal("the history is complete without its only holder")
		}
		receivedCount.Store(0)
		removedHeight := s.GetStatus(removed).Height
		s.Isolate()
		s.waitUntil("the history is complete", func() bool { return s.ReadMetric(syncingValidator, missingHistoryMetric) == 0 })
		if height := s.GetStatus(removed).Height; height != removedHeight || receivedCount.Load() > 0 {
			t.Errorf("the removed validator went from height %d to %d and got %d messages, expected nothing", removedHeight, height, receivedCount.Load())
		}
	})
}

func TestMissingHistoryHeightOfAnEmptyValidatorIsNotZero(t *testing.T) {
	runSyncTest(t, nil, func(s *syncTest) {
		s.Isolate(syncingValidator)
		s.wipeDisk()
		if time.Sleep(5 * time.Second); s.ReadMetric(syncingValidator, missingHistoryMetric) == 0 {
			s.t.Fatalf("%s is 0 on an empty disk", missingHistoryMetric)
		}
		s.Isolate()
		s.requireCompleteValidator()
	})
}

// The sessions of validators that ask it for history must not tell a removed validator that they would report new blocks.
func TestRemovedValidatorIsNotReadyWhilePeersAskItForHistory(t *testing.T) {
	t.Parallel()
	const removed, noHolder protocol.ValidatorID = 4, 99
	spec := devnet.NewSpec(5)
	spec.Parameters.EpochRounds = shortEpochRounds
	nodetest.RunSpec(t, spec, nil, func(t *testing.T, c *nodetest.Cluster) {
		s := newSyncTest(t, c)
		s.Isolate(removed)
		s.settleProposal(protocol.Proposal{Actions: []protocol.Action{{Type: protocol.ActionRemoveValidator, Validator: removed}}})
		time.Sleep(10 * shortEpochRounds * nodetest.RoundInterval)
		for _, id := range []protocol.ValidatorID{2, 3} {
			s.Restart(id, func(_ protocol.ValidatorID, options *node.Options) {
				options.FS, options.MinCheckpointLead = memfs.New(), 2*shortEpochRounds
				options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
					return &holderFilter{Messenger: inner, holder: noHolder, lastHeight: shortEpochRounds}
				}
			})
			time.Sleep(time.Minute)
			if s.GetStatus(id).Height == 0 || s.ReadMetric(id, missingHistoryMetric) == 0 {
				t.Fatalf("validator %d has no head, or has all history", id)
			}
		}
		s.Isolate()
		for range 100 {
			time.Sleep(500 * time.Millisecond)
			if !hasCause(t, c, removed, "This validator is not current") {
				t.Fatal("the removed validator counts as current")
			}
		}
	})
}
