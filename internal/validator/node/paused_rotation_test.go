package node_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The socket buffer of a paused validator holds the votes for its next block. It reads them here just after its
// peers have got sessions under their new keys.
func TestBufferedBlockDoesNotDelayTheRejoinAfterMissedRotations(t *testing.T) {
	t.Parallel()
	checkRejoinAfterMissedRotations(t, func(s *syncTest, pushBufferedPackets func()) {
		pausedHeight := s.GetStatus(syncingValidator).Height
		pushBufferedPackets()
		s.waitUntil("a buffered block is applied", func() bool { return s.GetStatus(syncingValidator).Height > pausedHeight })
	})
}

func TestRestartDoesNotDelayTheRejoinAfterMissedRotations(t *testing.T) {
	t.Parallel()
	checkRejoinAfterMissedRotations(t, func(s *syncTest, _ func()) { s.Restart(syncingValidator, nil) })
}

// checkRejoinAfterMissedRotations calls resume once the peers have sessions under their new keys with a validator that the
// quorum needs. The next block must be in time.
func checkRejoinAfterMissedRotations(t *testing.T, resume func(s *syncTest, pushBufferedPackets func())) {
	t.Helper()
	const failed protocol.ValidatorID = 2
	const maxRejoinTime = 9 * nodetest.RoundInterval
	spec := devnet.NewSpec(4)
	spec.Parameters.EpochRounds = shortEpochRounds
	var socket transport.Socket
	nodetest.RunSpec(t, spec, func(id protocol.ValidatorID, options *node.Options) {
		if wrapSocket := options.WrapSocket; id == syncingValidator {
			options.WrapSocket = func(inner transport.Socket) transport.Socket {
				socket = wrapSocket(inner)
				return socket
			}
		}
	}, func(t *testing.T, c *nodetest.Cluster) {
		s, builder := newSyncTest(t, c), ledgertest.Builder{T: t, Secrets: c.Secrets, NetworkHash: c.Network}
		builder.SetSeed(1)
		var bufferedPackets []transport.Packet
		s.Links.SetFilter(func(from, to int, data []byte) bool {
			if to == int(syncingValidator) {
				bufferedPackets = append(bufferedPackets, transport.Packet{Address: transporttest.GetAddress(from), Data: bytes.Clone(data)})
			}
			return from != int(syncingValidator) && to != int(syncingValidator)
		})
		time.Sleep(3 * nodetest.RoundInterval)
		s.Isolate(syncingValidator)
		for id := range failed {
			s.rotateKeys(&builder, id, false)
		}
		s.Links.SetFilter(func(from, to int, _ []byte) bool { return max(from, to) < int(failed) })
		time.Sleep(nodetest.RoundInterval)
		haltHeight := s.GetStatus(0).Height

		var hasResponded [failed]atomic.Bool
		s.Links.SetFilter(func(from, to int, data []byte) bool {
			if from == int(syncingValidator) && to < int(failed) && data[0] == responseKind {
				hasResponded[to].Store(true)
			}
			return from != int(failed) && to != int(failed)
		})
		s.waitUntil("both peers have a session", func() bool { return hasResponded[0].Load() && hasResponded[1].Load() })
		startTime := time.Now()
		resume(s, func() {
			for _, packet := range bufferedPackets {
				packet.ArrivalTime = startTime
				socket.(interface{ Push(transport.Packet) }).Push(packet)
			}
		})
		s.waitUntil("the ledger advances", func() bool { return s.GetStatus(0).Height > haltHeight })
		if elapsed := time.Since(startTime); elapsed > maxRejoinTime {
			t.Errorf("the ledger advanced %v after the pause, expected at most %v", elapsed, maxRejoinTime)
		}
	})
}
