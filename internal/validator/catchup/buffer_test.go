package catchup

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// A faulty peer can list the same recently certified batches at every height, and each load makes another copy of one.
func TestUnverifiedManifestsOfLargeLocalBatchesStayWithinTheBuffer(t *testing.T) {
	config := wanConfig
	config.batchCount, config.initialHeight = protocol.MaxManifestBatches, 0
	s := newSimulation(config)
	core := NewCore(Config{Host: s.nodes[0], Random: rand.New(rand.NewPCG(1, 1)), MaxReads: 2})
	core.meanObjectBytes[KindCertifiedBatch] = minEntryBytes
	core.Handle(0, SyncStarted{})
	core.Handle(0, TargetRaised{Height: maxLookahead})
	manifest := s.newBlock(1).Manifest
	for _, d := range core.blocks[1:] {
		core.receiveBlock(d, &protocol.CertifiedBlock{Block: protocol.Block{Header: protocol.Header{Height: d.height}, Manifest: manifest}}, 1)
	}
	for actions := slices.Clone(core.Handle(0, TimerExpired{})); len(actions) > 0; actions = actions[1:] {
		if load, isLoad := actions[0].(LoadBatch); isLoad {
			batch := &protocol.Batch{Hash: load.Hash, Encoded: zeroBytes[:protocol.MaxBatchBytes]}
			actions = append(actions, core.Handle(0, ObjectChecked{Task: load.Task, IsValid: true, Batch: batch})...)
		}
	}
	heldBytes, maxBytes := 0, localBytesDivisor*core.getBufferBytes()
	for _, entry := range core.entries {
		if entry.batch != nil {
			heldBytes += len(entry.batch.Encoded)
		}
	}
	if heldBytes == 0 || heldBytes > maxBytes {
		t.Errorf("the pipeline holds %d MiB, expected some, and at most %d", heldBytes>>20, maxBytes>>20)
	}
}
