package ledger

import (
	"errors"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// requireBatchLimit checks that the child of the head may list expected batches, and no more.
func (f *fixture) requireBatchLimit(expected int) {
	f.T.Helper()
	batches := f.buildSmallBatches(expected + 1)
	if _, err := f.executeBlock(nil, batches...); !errors.Is(err, execution.ErrInvalidBlock) {
		f.T.Fatalf("after height %d, %d batches give %v, expected execution.ErrInvalidBlock", f.Head().Header.Height, expected+1, err)
	}
	if _, err := f.executeBlock(nil, batches[:expected]...); err != nil {
		f.T.Fatalf("after height %d, %d batches give %v, expected no error", f.Head().Header.Height, expected, err)
	}
}

func TestBlockLimitsRiseWithVersion2(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, largeLimits)
	f.RequireResult(protocol.ResultMalformedOperation, f.BuildGovernance(ledgertest.BuildLimitChange(64<<20, 2000)))
	f.RequireResult(protocol.ResultSettled, f.BuildDescribedProposal(f.DescribeUpgrade(protocol.Version2), 5))
	f.CommitUntil(2*ledgertest.EpochRounds - 1)
	f.requireBatchLimit(1024)
	before, after := f.GetBlockLimits(2*ledgertest.EpochRounds), f.GetBlockLimits(2*ledgertest.EpochRounds+1)
	if before.Bytes != 32<<20 || after.Bytes < 2*150_000*500 {
		t.Errorf("limits are %+v and then %+v, expected 32 MiB and then room for 2 s of 150,000 transfers/s of 500 bytes", before, after)
	}
	f.CommitUntil(2 * ledgertest.EpochRounds)
	f.requireBatchLimit(int(after.BatchCount))
}

func TestEntryLimitIsHalvedFromTheFirstHeightOfVersion4(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version3, largeLimits)
	f.RequireResult(protocol.ResultSettled, f.BuildDescribedProposal(f.DescribeUpgrade(protocol.Version4), 5))
	for height, expected := range map[uint64]int{2 * ledgertest.EpochRounds: 1 << 20, 2*ledgertest.EpochRounds + 1: 1 << 19} {
		if actual := f.GetMaxEntries(height); actual != expected {
			t.Errorf("the proposer's entry limit at height %d is %d, expected %d", height, actual, expected)
		}
	}
	for f.Head().Header.Height <= 2*ledgertest.EpochRounds {
		height := f.Head().Header.Height + 1
		if _, actual := f.getChildLimits(nil); actual != f.GetMaxEntries(height) {
			t.Errorf("the entry limit of execution at height %d is %d, expected the proposer's %d", height, actual, f.GetMaxEntries(height))
		}
		f.CommitUntil(height)
	}
	highest := protocol.BlockLimits{Bytes: protocol.HighestBlockBytes}
	for version, bytesPerEntry := range map[protocol.Version]int{protocol.Version2: 160, protocol.Version3: 160, protocol.Version4: 320} {
		if actual, expected := highest.GetMaxEntries(version.Rules()), protocol.HighestBlockBytes/bytesPerEntry; actual != expected {
			t.Errorf("the highest entry limit of version %s is %d, expected %d", version, actual, expected)
		}
	}
}

func TestBlockLimitsChangeFromSecondNextEpoch(t *testing.T) {
	f := newFixture(t, smallLimits)
	for _, invalid := range []protocol.Action{
		ledgertest.BuildLimitChange(protocol.LowestBlockBytes-1, 100), ledgertest.BuildLimitChange(protocol.HighestBlockBytes+1, 100),
		ledgertest.BuildLimitChange(1<<20, protocol.LowestBlockBatchCount-1), ledgertest.BuildLimitChange(1<<20, protocol.HighestBlockBatchCount+1),
	} {
		f.RequireResult(protocol.ResultInvalidAction, f.BuildGovernance(invalid))
	}
	// Each epoch replaces its own first change, and leaves those of earlier epochs in force.
	for epoch := uint64(1); epoch <= 6; epoch++ {
		f.RequireResult(protocol.ResultSettled, f.BuildGovernance(ledgertest.BuildLimitChange(1<<20, 999)))
		f.RequireResult(protocol.ResultSettled, f.BuildGovernance(ledgertest.BuildLimitChange(1<<20, uint32(100+epoch))))
		if f.reopen(); epoch >= 3 {
			f.requireBatchLimit(int(100 + epoch - 2))
		}
		f.CommitUntil(f.genesis.Parameters.GetLastHeight(epoch))
	}
}

func TestBlockLimitsShrinkWithVersion5UntilGovernanceRaisesThem(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version4, smallLimits)
	for _, step := range []struct {
		buildProposal                   func() *protocol.Transaction
		expectedMiB, expectedEntryCount int
	}{
		{func() *protocol.Transaction { return f.BuildDescribedProposal(f.DescribeUpgrade(protocol.Version5), 5) }, 40, 81_920},
		{func() *protocol.Transaction { return f.BuildGovernance(ledgertest.BuildLimitChange(80<<20, 100)) }, 80, 180_224},
	} {
		f.RequireResult(protocol.ResultSettled, step.buildProposal())
		parameters := &f.genesis.Parameters
		height := parameters.GetFirstHeight(parameters.GetEpoch(f.Head().Header.Height) + protocol.ChangeDelayEpochs)
		f.CommitUntil(height - 3)
		proposed, proposedEntryCount, lastEntryCount := f.GetBlockLimits(height), f.GetMaxEntries(height), f.GetMaxEntries(height-1)
		f.CommitUntil(height - 1)
		limits, entryCount := f.getChildLimits(nil)
		if int(limits.Bytes) != step.expectedMiB<<20 || entryCount != step.expectedEntryCount || proposed != limits || proposedEntryCount != entryCount || lastEntryCount == entryCount {
			t.Errorf("height %d allows %+v and %d entries, after %d; its proposer uses %+v and %d; expected %d MiB and %d",
				height, limits, entryCount, lastEntryCount, proposed, proposedEntryCount, step.expectedMiB, step.expectedEntryCount)
		}
	}
}
