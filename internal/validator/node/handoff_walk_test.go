package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// earlyHandoffSource offers an uncertified head of the next epoch, and a certified block from the middle of the
// current epoch as the handoff to it.
type earlyHandoffSource struct {
	head, handoff protocol.CertifiedBlock
	nextSnapshot  *protocol.Snapshot
	handoffCount  atomic.Int64
	isSilent      atomic.Bool
}

func (s *earlyHandoffSource) GetHeadBlock() (*protocol.CertifiedBlock, error) {
	if s.isSilent.Load() {
		return nil, blocklog.ErrNotFound
	}
	return &s.head, nil
}

func (s *earlyHandoffSource) FindHandoff(uint64) (*protocol.CertifiedBlock, error) {
	s.handoffCount.Add(1)
	return &s.handoff, nil
}

func (s *earlyHandoffSource) GetSnapshot(uint64) (*protocol.Snapshot, error) {
	return s.nextSnapshot, nil
}

func TestMidEpochHandoffDoesNotDelayCheckpointSync(t *testing.T) {
	const epochRounds, faultyID, minObjectMessageBytes = 64, 1, 100
	t.Parallel()
	var withholdsObjects atomic.Bool
	var messengers [4]transport.Messenger
	spec := devnet.NewSpec(4)
	spec.Parameters.EpochRounds = epochRounds
	nodetest.RunSpec(t, spec, func(id protocol.ValidatorID, options *node.Options) {
		options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
			messengers[id] = inner
			return &fetchRewriter{Messenger: inner, rewrite: func(data []byte, send func([]byte)) {
				if !withholdsObjects.Load() || len(data) < minObjectMessageBytes {
					send(data)
				}
			}}
		}
	}, func(t *testing.T, c *nodetest.Cluster) {
		s := newSyncTest(t, c)
		s.waitUntil("epoch 1", func() bool { return s.GetStatus(0).Height > epochRounds })
		// Any change of the snapshot is enough, such as a key rotation of the faulty firm.
		s.raiseStake(0)
		s.waitUntil("epoch 2", func() bool { return s.GetStatus(0).Height > 2*epochRounds+1 })
		var response struct {
			Snapshot *protocol.Snapshot `json:"snapshot"`
		}
		require.NoError(t, s.Endpoints[0].Get(t.Context(), "/v1/epochs/3/snapshot", nil, &response))
		certified := s.GetBlock(0, 2*epochRounds+1)
		source := &earlyHandoffSource{nextSnapshot: response.Snapshot}
		source.handoff = protocol.CertifiedBlock{Block: protocol.Block{Header: certified.Header}, Certificate: certified.Certificate}
		source.head = source.handoff
		source.head.Header.Height += epochRounds
		source.head.Header.SnapshotHash = certified.Header.NextSnapshotHash
		fetcher := catchup.NewFetcher(messengers[faultyID])
		defer fetcher.Close()
		fetcher.ServeHandoffs(source)

		// The faulty peer is the first to answer. Afterwards it refuses head requests, and every honest peer answers.
		withholdsObjects.Store(true)
		s.wipeDisk()
		s.waitUntil("the faulty peer has answered", func() bool { return source.handoffCount.Load() > 0 })
		time.Sleep(nodetest.RoundInterval)
		withholdsObjects.Store(false)
		source.isSilent.Store(true)
		startTime, startHeight := time.Now(), s.GetStatus(0).Height
		s.waitForMessage("checkpoint download started")
		delay := time.Since(startTime)
		t.Logf("honest peers answer from height %d, and the download starts at height %d, after %v", startHeight, s.GetStatus(0).Height, delay)
		if delay > 30*time.Second {
			t.Errorf("the download started after %v, expected at most 30s", delay)
		}
	})
}
