package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

const shortRoundInterval = 250 * time.Millisecond

func runShortEpochs(t *testing.T, configure func(protocol.ValidatorID, *node.Options), test func(*syncTest)) {
	t.Parallel()
	spec := devnet.NewSpec(4)
	spec.Parameters.EpochRounds = shortEpochRounds
	nodetest.RunSpec(t, spec, configure, func(t *testing.T, c *nodetest.Cluster) { test(newSyncTest(t, c)) })
}

// setRoundInterval returns once validator 0 has applied the first block with interval.
func (s *syncTest) setRoundInterval(sequence uint64, interval time.Duration) {
	action := protocol.Action{Type: protocol.ActionSetRoundInterval, RoundIntervalMillis: uint32(interval.Milliseconds())}
	s.settleProposal(protocol.Proposal{Sequence: sequence, Actions: []protocol.Action{action}})
	var registry client.Registry
	require.NoError(s.t, s.Endpoints[0].Get(s.t.Context(), "/v1/registry", nil, &registry))
	if len(registry.PendingChanges) != 1 || registry.PendingChanges[0].Type != protocol.ActionSetRoundInterval {
		s.t.Fatalf("pending changes are %+v, expected set_round_interval", registry.PendingChanges)
	}
	for s.GetStatus(0).Height < registry.PendingChanges[0].FirstHeight {
		time.Sleep(50 * time.Millisecond)
	}
	if actual := s.GetStatus(0).RoundIntervalMillis; actual != interval.Milliseconds() {
		s.t.Fatalf("round_interval_ms is %d, expected %d", actual, interval.Milliseconds())
	}
}

func TestRoundIntervalChangesUnderLoadWithoutALateBlock(t *testing.T) {
	runShortEpochs(t, nil, func(s *syncTest) {
		waitForPayments := s.StartLoad(nodetest.Load{Duration: 35 * time.Second, Interval: 190 * time.Millisecond, Validators: s.ListValidators()})
		s.setRoundInterval(0, shortRoundInterval)
		time.Sleep(4 * time.Second)
		s.setRoundInterval(1, nodetest.RoundInterval)
		nodetest.RequireSettled(s.t, waitForPayments())

		chain := require.Value(verify.NewChain(s.Secrets.Genesis))
		var parent protocol.Header
		for height := uint64(1); height <= s.GetStatus(0).Height; height++ {
			block := s.GetBlock(0, height)
			require.NoError(s.t, chain.Append(verify.Record{CertifiedHeader: block.CertifiedHeader}))
			gap := time.Duration(block.Header.Timestamp-parent.Timestamp) * time.Millisecond
			interval := s.Secrets.Genesis.Parameters.GetRoundInterval(&parent)
			// The first two epochs precede the change, and make up the rounds of the start.
			if height > 2*shortEpochRounds && (block.Header.Period > 0 || (gap-interval).Abs() > shortRoundInterval/2) {
				s.t.Errorf("block %d has period %d and follows its parent after %v, expected period 0 and %v", height, block.Header.Period, gap, interval)
			}
			parent = block.Header
		}
	})
}

func TestEmptyValidatorLearnsTheRoundIntervalFromACheckpoint(t *testing.T) {
	runShortEpochs(t, nil, func(s *syncTest) {
		s.setRoundInterval(0, 500*time.Millisecond)
		time.Sleep(12 * time.Second)
		s.wipeDisk()
		s.waitForMessage("checkpoint import started")
		s.requireCompleteValidator()
		if actual := s.GetStatus(syncingValidator).RoundIntervalMillis; actual != 500 {
			s.t.Errorf("round_interval_ms is %d, expected 500", actual)
		}
	})
}

// switchableFetchBlocker is fetchBlocker while isBlocking is set.
type switchableFetchBlocker struct {
	transport.Messenger
	isBlocking *atomic.Bool
}

func (b switchableFetchBlocker) Send(channel transport.Channel, to protocol.ValidatorID, data []byte) {
	if channel != transport.Fetch || !b.isBlocking.Load() {
		b.Messenger.Send(channel, to, data)
	}
}

func TestLagAtShortRoundsIsLimitedInTime(t *testing.T) {
	var isBlocking atomic.Bool
	runShortEpochs(t, func(id protocol.ValidatorID, options *node.Options) {
		if id == syncingValidator {
			options.WrapTransport = func(inner transport.Messenger) transport.Messenger { return switchableFetchBlocker{inner, &isBlocking} }
		}
	}, func(s *syncTest) {
		s.setRoundInterval(0, shortRoundInterval)
		isBlocking.Store(true)
		s.Isolate(syncingValidator)
		time.Sleep(time.Second)
		s.Isolate()
		expectCode := func(expected client.Code) {
			var diagnosis client.Diagnosis
			require.NoError(s.t, s.Endpoints[syncingValidator].Get(s.t.Context(), "/v1/diagnosis", nil, &diagnosis))
			err := s.Endpoints[syncingValidator].Get(s.t.Context(), "/v1/accounts/F0-1", nil, new(client.Account))
			if diagnosis.LagBlocks <= 5 || client.GetCode(err) != expected {
				s.t.Errorf("at a lag of %d blocks a read gives %v, expected over 5 blocks and the code %q", diagnosis.LagBlocks, err, expected)
			}
		}
		time.Sleep(6 * time.Second)
		expectCode("")
		time.Sleep(4 * time.Second)
		expectCode(client.CodeUnavailable)
	})
}
