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
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The fields of a handshake packet, from docs/network.md.
const initiationKind, responseKind, receiverKeyOffset, receiverKeyBytes = 1, 2, 34, 8

// runMissedRotations calls test once validators 0 and 1 have rotated their keys, validator 2 has stopped, and syncingValidator has
// restarted without those blocks. Its handshake responses to each are dropped until it initiates to the new key, so it gets no session
// with an unlisted peer.
func runMissedRotations(t *testing.T, isEndorsed bool, test func(s *syncTest, newKeys []protocol.ValidatorKeys)) {
	t.Parallel()
	const failed = 2
	spec := devnet.NewSpec(4)
	spec.Parameters.EpochRounds = shortEpochRounds
	nodetest.RunSpec(t, spec, nil, func(t *testing.T, c *nodetest.Cluster) {
		s, builder := newSyncTest(t, c), ledgertest.Builder{T: t, Secrets: c.Secrets, NetworkHash: c.Network}
		builder.SetSeed(1)
		s.Kill(syncingValidator)
		newKeys := []protocol.ValidatorKeys{s.rotateKeys(&builder, 0, isEndorsed), s.rotateKeys(&builder, 1, isEndorsed)}
		s.Kill(failed)
		var isKeyKnown [failed]atomic.Bool
		s.Links.SetFilter(func(from, to int, packet []byte) bool {
			if from != int(syncingValidator) || to >= failed {
				return true
			}
			if packet[0] == initiationKind && bytes.HasPrefix(packet[receiverKeyOffset:], newKeys[to].Transport[:receiverKeyBytes]) {
				isKeyKnown[to].Store(true)
			}
			return packet[0] != responseKind || isKeyKnown[to].Load()
		})
		s.Restart(syncingValidator, nil)
		test(s, newKeys)
	})
}

func (s *syncTest) requireRejoin() {
	s.t.Helper()
	height := s.GetStatus(0).Height
	s.waitUntil("the ledger advances", func() bool { return s.GetStatus(syncingValidator).Height > height+1 })
}

func TestEndorsementsAloneLetAValidatorRejoin(t *testing.T) {
	runMissedRotations(t, true, func(s *syncTest, _ []protocol.ValidatorKeys) { s.requireRejoin() })
}

func TestDiagnosisNamesBootstrapPeersAndOneEntryLetsAValidatorRejoin(t *testing.T) {
	runMissedRotations(t, false, func(s *syncTest, newKeys []protocol.ValidatorKeys) {
		requireCause := func(text string) {
			time.Sleep(30 * time.Second)
			if !hasCause(s.t, s.Cluster, syncingValidator, text) {
				s.t.Fatalf("the diagnosis has no cause with %q", text)
			}
		}
		restartWithPeers := func(peers ...node.BootstrapPeer) {
			s.GetConfig(syncingValidator).BootstrapPeers = peers
			s.Restart(syncingValidator, nil)
		}
		requireCause("add one of them to bootstrap_peers with its current key")

		// With other addresses for validators 0 and 1, their handshakes come from unknown addresses, like those of added validators.
		var movedPeers []node.BootstrapPeer
		for id := range protocol.ValidatorID(2) {
			movedPeers = append(movedPeers, node.BootstrapPeer{
				Validator: id, Address: transporttest.GetAddress(10 + int(id)).String(), TransportKey: s.Secrets.Validators[id].Public().Transport,
			})
		}
		restartWithPeers(movedPeers...)
		requireCause("If validators were added while it was down and it does not rejoin, add one of them to bootstrap_peers")

		restartWithPeers(node.BootstrapPeer{Validator: 0, Address: transporttest.GetAddress(0).String(), TransportKey: newKeys[0].Transport})
		s.requireRejoin()
	})
}
