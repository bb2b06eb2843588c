package ledger

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const testDirectory = "/data"

var (
	// smallLimits make a short test cross many restart points, merges and segments.
	smallLimits = limits{flushRows: 60, flushBlocks: 3, flushBytes: 1 << 20, hotIDCount: 200, segmentBytes: 40 << 10}
	largeLimits = limits{flushRows: 1 << 30, flushBlocks: 1 << 30, flushBytes: 1 << 30, hotIDCount: 1 << 30, segmentBytes: 1 << 30}
)

// fixture is an open ledger with the secrets of its network.
type fixture struct {
	*Ledger
	ledgertest.Builder
	disk *memfs.FS
}

func (f *fixture) CommitBlock(batches ...*protocol.Batch) []execution.Outcome {
	f.T.Helper()
	outcomes, err := f.ListOutcomes(f.commitBatches(batches...).Header.Height)
	require.NoError(f.T, err)
	return outcomes
}

func (f *fixture) GetBalance(id protocol.AccountID) protocol.Amount {
	f.T.Helper()
	account, _, err := f.GetAccount(id)
	require.NoError(f.T, err)
	return account.Balance
}

func newFixture(t testing.TB, limits limits) *fixture {
	disk := memfs.New()
	require.NoError(t, Init(disk, testDirectory, ledgertest.GetNetwork().Genesis))
	return openFixture(t, disk, limits)
}

func openFixture(t testing.TB, disk *memfs.FS, limits limits) *fixture {
	t.Helper()
	f := openFixtureAt(t, disk, testDirectory, ledgertest.GetNetwork(), limits)
	f.disk = disk
	return f
}

func openFixtureAt(t testing.TB, fileSystem vfs.FS, path string, secrets *devnet.Network, limits limits) *fixture {
	t.Helper()
	ledger, err := openWithLimits(fileSystem, path, secrets.Genesis, limits, Options{})
	require.NoError(t, err)
	t.Cleanup(func() { ledger.Close() })
	f := &fixture{Ledger: ledger}
	f.Builder = ledgertest.NewBuilder(t, secrets, f)
	return f
}

// reopen closes the ledger, cuts the power and opens the directory again.
func (f *fixture) reopen() {
	f.T.Helper()
	require.NoError(f.T, f.Close())
	f.disk = f.disk.Crash(nil)
	f.Ledger = openFixtureAt(f.T, f.disk, testDirectory, f.Secrets, f.limits).Ledger
}

// testBlock is a block with its batches.
type testBlock struct {
	*protocol.CertifiedBlock
	batches []*protocol.Batch
}

func getManifest(batches []*protocol.Batch) (manifest protocol.Manifest) {
	for _, batch := range batches {
		manifest = append(manifest, batch.Hash)
	}
	return manifest
}

// executeBlock adds batches and executes them on parent, or on the head if parent is nil.
func (f *fixture) executeBlock(parent *execution.Execution, batches ...*protocol.Batch) (*execution.Execution, error) {
	for _, batch := range batches {
		if err := f.AddBatch(batch); err != nil {
			return nil, err
		}
	}
	height := f.Head().Header.Height + 1
	if parent != nil {
		height = parent.Height + 1
	}
	return f.Execute(parent, ledgertest.GetTimestamp(height), 0, getManifest(batches))
}

func (f *fixture) buildBlock(execution *execution.Execution) *protocol.CertifiedBlock {
	block := &protocol.CertifiedBlock{Block: protocol.Block{Header: protocol.Header{Parent: f.Head().Hash}, Manifest: execution.Manifest}}
	execution.FillHeader(&block.Header)
	return block
}

func (f *fixture) commitBatches(batches ...*protocol.Batch) testBlock {
	f.T.Helper()
	execution, err := f.executeBlock(nil, batches...)
	require.NoError(f.T, err)
	block := f.buildBlock(execution)
	require.NoError(f.T, f.Commit(block, execution))
	return testBlock{block, execution.Batches}
}

// commitRandomBlocks commits blocks with one batch that is written on arrival, and one that is not.
func (f *fixture) commitRandomBlocks(count int) (blocks []testBlock) {
	f.T.Helper()
	for range count {
		blocks = append(blocks, f.commitBatches(f.BuildRandomBatch(12, 1400), f.BuildRandomBatch(5, 20)))
	}
	return blocks
}

// catchUp commits the blocks above the head, as catch-up does. blocks start at height 1.
func (f *fixture) catchUp(blocks []testBlock) {
	f.T.Helper()
	for _, block := range blocks[f.Head().Header.Height:] {
		execution, err := f.executeBlock(nil, block.batches...)
		require.NoError(f.T, err)
		require.NoError(f.T, f.Commit(block.CertifiedBlock, execution))
	}
}
