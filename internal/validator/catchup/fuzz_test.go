package catchup

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// FuzzReceiveMessage delivers a sequence of messages from a sibling to a validator that is catching up.
// The validator must still catch up, and end with an empty window.
func FuzzReceiveMessage(f *testing.F) {
	key := batchKey{height: 2}.encodeKey()
	for _, seed := range []Message{
		{messageType: typeRequest, kind: KindCertifiedBatch, key: key, data: []byte{3}},
		{messageType: typeDelegation, kind: KindCertifiedBatch, key: key, data: []byte{3}},
		{messageType: typeChunk, downloadID: 1, objectBytes: 3, data: []byte{1, 2, 3}},
		{messageType: typeChunk, downloadID: 1, chunkIndex: 1, objectBytes: chunkBytes + 1, data: []byte{1}},
		{messageType: typeRepeatedRequest, kind: KindCertifiedBatch, key: key, data: []byte{3}},
		{messageType: typeRepeatedDelegation, kind: KindCertifiedBatch, key: key, data: []byte{3}},
		{messageType: typeRefusal, downloadID: 1},
		{messageType: typeDeferral, downloadID: 1},
		{messageType: typeAvailable, key: key},
		{messageType: typeHeightQuery, height: 1 << 60},
	} {
		data := codec.Encode(&seed)
		f.Add(append([]byte{0, byte(len(data))}, data...))
	}
	config := editConfig(func(c *simulationConfig) {
		c.nodeCount, c.firmSize, c.batchCount, c.batchBytes, c.initialHeight = 4, 2, 2, 3000, 3
	})
	f.Fuzz(func(t *testing.T, sequence []byte) {
		s := newSimulation(config)
		n := s.nodes[0]
		n.core.lastDownloadID, s.nodes[1].isDead = 0, true
		isCaughtUp := s.startLagging(s.nodes[:1])
		n.handleEvent(TargetRaised{Height: 3, Hints: []protocol.ValidatorID{1}})
		for decoder := codec.NewDecoder(sequence); decoder.Err() == nil; {
			var data []byte
			codec.Bytes(decoder, "message", &data, 2*chunkBytes)
			if message := new(Message); codec.Decode(data, message) == nil {
				n.handleEvent(MessageReceived{1, message})
			}
			s.runUntil(s.now+10*time.Millisecond, nil)
		}
		limit := s.now + time.Minute
		isIdle := func() bool { return isCaughtUp() && len(n.core.entries) == 0 && len(n.core.downloads) == 0 }
		if s.runUntil(limit, isIdle) == limit {
			t.Fatalf("height is %d of %d, with %d entries", n.applied, s.height, len(n.core.entries))
		}
		if core := n.core; core.remoteLane.window.inFlightBytes != 0 || core.siblingLane.window.inFlightBytes != 0 || core.pendingLane.window.inFlightBytes != 0 || core.pipelineBytes != 0 || core.delegatedBytes != 0 {
			t.Error("an idle Core has bytes in a window or buffer")
		}
	})
}
