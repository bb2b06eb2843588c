package node

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/chaintest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

func TestOnlyACertifiedChildInTheSameEpochIsPrepared(t *testing.T) {
	sample := chaintest.NewSampleLedger()
	store := require.Value(ledger.Open(memfs.New(), "data", sample.Genesis, slog.New(slog.DiscardHandler)))
	defer store.Close()
	n := &node{replica: replica{ledger: store, network: sample.Network, parameters: &sample.Genesis.Parameters, sets: newValidatorSets(store)}}
	prepareBlock := func(height uint64, edit func(*protocol.CertifiedBlock)) (_ *protocol.CertifiedBlock, isStored bool) {
		batch := require.Value(protocol.ParseBatch(n.network, protocol.EncodeBatch([][]byte{sample.BuildTransaction(height).Encoded})))
		record := sample.Records[height-1]
		block := &protocol.CertifiedBlock{Block: protocol.Block{Header: record.Header, Manifest: protocol.Manifest{batch.Hash}}, Certificate: record.Certificate}
		edit(block)
		n.prepareChild(&sample.Records[height-2].Header, block, []*protocol.Batch{batch})
		return block, store.HasBatch(batch.Hash)
	}
	keepBlock := func(*protocol.CertifiedBlock) {}
	for name, edit := range map[string]func(*protocol.CertifiedBlock){
		"certificate": func(block *protocol.CertifiedBlock) { block.Certificate = sample.Records[0].Certificate },
		"manifest":    func(block *protocol.CertifiedBlock) { block.Manifest = append(block.Manifest, protocol.Hash{1}) },
	} {
		if _, isStored := prepareBlock(2, edit); isStored || n.preparedBlock.Load() != nil {
			t.Errorf("a block with another %s was prepared", name)
		}
	}
	if _, isStored := prepareBlock(n.parameters.GetFirstHeight(1), keepBlock); isStored {
		t.Error("the first block of epoch 1 was prepared")
	}
	block, isStored := prepareBlock(2, keepBlock)
	if !isStored {
		t.Error("the batch of a certified block was not stored")
	}
	if err := n.verifyUnlessPrepared(block); !errors.Is(err, verify.ErrWrongHeight) {
		t.Errorf("block 2 on the head at height 0 gives %v, expected %v", err, verify.ErrWrongHeight)
	}
}
