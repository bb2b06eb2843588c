package ledger

import (
	"errors"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func buildLimitChange(byteCount, batchCount uint32) protocol.Action {
	return protocol.Action{Type: protocol.ActionSetBlockLimits, BlockLimits: protocol.BlockLimits{Bytes: byteCount, BatchCount: batchCount}}
}

// requireBatchLimit checks that the child of the head may list expected batches, and no more.
func (f *fixture) requireBatchLimit(expected int) {
	f.t.Helper()
	batches := f.buildSmallBatches(expected + 1)
	if _, err := f.executeBlock(nil, batches...); !errors.Is(err, ErrInvalidBlock) {
		f.t.Fatalf("after height %d, %d batches give %v, expected ErrInvalidBlock", f.Head().Header.Height, expected+1, err)
	}
	if _, err := f.executeBlock(nil, batches[:expected]...); err != nil {
		f.t.Fatalf("after height %d, %d batches give %v, expected no error", f.Head().Header.Height, expected, err)
	}
}

func TestBlockLimitsRiseWithVersion2(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, largeLimits)
	f.requireResult(protocol.ResultMalformedOperation, f.buildGovernance(buildLimitChange(64<<20, 2000)))
	f.requireResult(protocol.ResultSettled, f.buildDescribedProposal(f.describeUpgrade(protocol.Version2), 5))
	f.commitUntil(2*testEpochRounds - 1)
	f.requireBatchLimit(1024)
	before, after := f.GetBlockLimits(2*testEpochRounds), f.GetBlockLimits(2*testEpochRounds+1)
	if before.Bytes != 32<<20 || after.Bytes < 2*150_000*500 {
		t.Errorf("limits are %+v and then %+v, expected 32 MiB and then room for 2 s of 150,000 transfers/s of 500 bytes", before, after)
	}
	f.commitUntil(2 * testEpochRounds)
	f.requireBatchLimit(int(after.BatchCount))
}

func TestBlockLimitsChangeFromSecondNextEpoch(t *testing.T) {
	f := newFixture(t, smallLimits)
	for _, invalid := range []protocol.Action{
		buildLimitChange(protocol.LowestBlockBytes-1, 100), buildLimitChange(protocol.HighestBlockBytes+1, 100),
		buildLimitChange(1<<20, protocol.LowestBlockBatchCount-1), buildLimitChange(1<<20, protocol.HighestBlockBatchCount+1),
	} {
		f.requireResult(protocol.ResultInvalidAction, f.buildGovernance(invalid))
	}
	// Each epoch replaces its own first change, and leaves those of earlier epochs in force.
	for epoch := uint64(1); epoch <= 6; epoch++ {
		f.requireResult(protocol.ResultSettled, f.buildGovernance(buildLimitChange(1<<20, 999)))
		f.requireResult(protocol.ResultSettled, f.buildGovernance(buildLimitChange(1<<20, uint32(100+epoch))))
		if f.reopen(); epoch >= 3 {
			f.requireBatchLimit(int(100 + epoch - 2))
		}
		f.commitUntil(f.genesis.Parameters.GetLastHeight(epoch))
	}
}
