package statesync

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/keytable"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const testInterval = 4

var getTestGenesis = sync.OnceValue(func() *protocol.Genesis {
	spec := devnet.NewSpec(2)
	spec.Seed, spec.Parameters.EpochRounds, spec.ProtocolVersion = 1, testInterval, protocol.Version3
	return require.Value(devnet.Generate(spec)).Genesis
})

// testHistory generates blocks of settled transfers. Each block follows from its height alone.
type testHistory struct {
	blockTransfers, accountCount, blockStateRows int
	// version5Height, unless 0, is that of the first block of version 5.
	version5Height      uint64
	roundIntervalMillis uint32
}

func (h testHistory) generateRows(height uint64) []execution.Row {
	random := rand.New(rand.NewPCG(height, 1))
	rows := make([]execution.Row, h.blockTransfers)
	for index := range rows {
		row := &rows[index]
		row.Kind, row.Result, row.Index = execution.KindTransfer, protocol.ResultSettled, uint32(index)
		for offset := range row.ID {
			row.ID[offset] = byte(random.Uint32())
		}
		for side := range row.Accounts {
			row.Firms[side], row.Balances[side] = protocol.FirmID(side), protocol.Amount(random.Int64N(2e9)-1e9)
			row.Accounts[side] = protocol.NewAccountID(row.Firms[side], random.Uint64N(uint64(h.accountCount/2)))
		}
	}
	return rows
}

// testValidator is a Store, and a model of the index that it imports to.
type testValidator struct {
	*Store
	t             testing.TB
	keyTable      *keytable.Table
	registry      *registry.Registry
	stopCompactor func()
	// history, unless nil, is what imported summaries are compared with.
	history *testHistory

	height, rowCount, indexedRowCount  uint64
	summaryCount, importedBalanceCount int
	balances                           map[protocol.AccountID]protocol.Amount
	stateRows                          map[statetable.Key]string
}

func openTestValidator(t testing.TB, disk vfs.FS, directory string) *testValidator {
	genesis := getTestGenesis()
	v := &testValidator{t: t, keyTable: require.Value(keytable.Open(disk, directory)), registry: require.Value(registry.NewFromGenesis(genesis))}
	v.balances, v.stopCompactor = make(map[protocol.AccountID]protocol.Amount), func() {}
	v.stateRows = make(map[statetable.Key]string)
	v.Store = require.Value(Open(Config{FileSystem: disk, Directory: directory, Genesis: genesis, Network: genesis.Hash(), Keys: v.keyTable, End: NewLogEnd(genesis)}))
	t.Cleanup(func() {
		v.stopCompactor()
		require.NoError(t, errors.Join(v.Close(), v.keyTable.Close()))
	})
	return v
}

func (v *testValidator) startCompactor() *testValidator {
	require.NoError(v.t, v.PrepareStates())
	ctx, cancel := context.WithCancel(context.Background())
	var compactor sync.WaitGroup
	compactor.Go(func() { _ = v.RunCompactor(ctx, func() time.Duration { return time.Hour }) }) // GetCheckpointHash returns its error.
	v.stopCompactor = func() {
		cancel()
		compactor.Wait()
	}
	return v
}

// applyBlocks continues history up to lastHeight, and returns the CheckpointHash of each header.
func (v *testValidator) applyBlocks(history testHistory, lastHeight uint64) (hashes []protocol.Hash) {
	for v.height < lastHeight {
		height := v.height + 1
		hash := require.Value(v.GetCheckpointHash(v.t.Context(), height, v.registry.Schedule))
		head := &execution.Head{Header: protocol.Header{Version: history.getVersion(height), Height: height, CheckpointHash: hash}, Registry: v.registry}
		head.Header.RoundIntervalMillis = history.roundIntervalMillis
		executed := &execution.Execution{
			Version: head.Header.Version, Height: height, Rows: history.generateRows(height), StateChanges: history.generateStateChanges(height),
		}
		record := &Record{Height: height, Rows: executed.Rows, StateRows: executed.StateChanges.ListRows()}
		require.NoError(v.t, errors.Join(v.SaveCertified(v.FindCertifiedCheckpoint(head)), v.AddRecord(record, nil)))
		v.ReserveAppend()
		require.NoError(v.t, v.AppendBlock(head, v.registry, executed))
		hashes = append(hashes, hash)
	}
	return hashes
}

func (v *testValidator) findHeadManifest() Manifest {
	return *require.Value(v.FindManifest(v.parameters.GetCheckpointHeight(v.height)))
}

// requireSameLedger applies the blocks up to lastHeight to v, and to a validator that executes all of history.
func (v *testValidator) requireSameLedger(reference *testValidator, history testHistory, lastHeight uint64) {
	v.t.Helper()
	reference.applyBlocks(history, v.height)
	if !maps.Equal(v.balances, reference.balances) || v.rowCount != reference.rowCount {
		v.t.Fatalf("at height %d there are %d balances and %d rows, expected %d others and %d", v.height, len(v.balances), v.rowCount, len(reference.balances), reference.rowCount)
	}
	if actual, expected := fmt.Sprint(v.applyBlocks(history, lastHeight)), fmt.Sprint(reference.applyBlocks(history, lastHeight)); actual != expected {
		v.t.Fatalf("checkpoint hashes are %s, expected %s", actual, expected)
	}
}

func (v *testValidator) StartImport(uint64) {}

func (v *testValidator) GetHasher() *execution.Hasher { return new(execution.NewHasher([32]byte{})) }

func (v *testValidator) addBlock(height uint64, rowCount int) error {
	if height != v.height+1 {
		return fmt.Errorf("block %d follows block %d", height, v.height)
	}
	v.height, v.rowCount = height, v.rowCount+uint64(rowCount)
	return nil
}

func (v *testValidator) CheckSummary(*Summary) error { return nil }

func (v *testValidator) AddSummary(summary *Summary) error {
	if v.summaryCount++; v.history != nil && summary.RowsHash != index.HashRows(v.network, v.history.generateRows(summary.Height)) {
		return fmt.Errorf("the summary of block %d has another RowsHash than its rows", summary.Height)
	}
	return v.addBlock(summary.Height, int(summary.RowCount))
}

func (v *testValidator) IndexKeys(_ context.Context, endRow uint64) error {
	_, err := v.keyTable.Read(v.indexedRowCount, max(endRow, v.indexedRowCount))
	v.indexedRowCount = endRow
	return err
}

func (v *testValidator) AddRecord(record *Record, _ *execution.Execution) error {
	v.setBalances(record.appendBalances(nil))
	return errors.Join(v.AddStateRows(record.StateRows), v.addBlock(record.Height, len(record.Rows)))
}

func (v *testValidator) AddBalances(balances []Balance) error {
	v.importedBalanceCount += len(balances)
	v.setBalances(balances)
	return nil
}

func (v *testValidator) setBalances(balances []Balance) {
	for _, balance := range balances {
		v.balances[balance.Account] = balance.Amount
	}
}

func (v *testValidator) SetHead(header *protocol.Header, _ *registry.Registry, _ bool) error {
	if header.Height != v.height {
		return fmt.Errorf("header %d follows block %d", header.Height, v.height)
	}
	return nil
}

// testRemote downloads from one peer.
type testRemote struct {
	peer     *testValidator
	manifest Manifest
	// checkFetch, unless nil, can fail a fetch of chunks. onRetry, unless nil, lets the import continue after that.
	checkFetch func(Stream) error
	onRetry    func()
	byteCounts [StreamBalances + 1]atomic.Int64
}

func newTestRemote(peer *testValidator) *testRemote {
	return &testRemote{peer: peer, manifest: peer.findHeadManifest()}
}

func (r *testRemote) GetManifest() Manifest { return r.manifest }

func (r *testRemote) GetSource(stream Stream) changelog.Source { return testSource{r, stream} }

func (r *testRemote) Retry(_ context.Context, cause error) error {
	if r.onRetry == nil {
		return cause
	}
	r.onRetry()
	r.manifest = r.peer.findHeadManifest()
	return nil
}

type testSource struct {
	*testRemote
	stream Stream
}

func (s testSource) GetMaxRangeChunks() int { return 2 }

func (s testSource) FetchListing(_ context.Context, first, end uint64, verify func([]byte) error) error {
	listing, err := s.peer.ListChunks(s.stream, math.MaxUint64, first, end)
	if err != nil {
		return err
	}
	return verify(codec.Encode(listing))
}

func (s testSource) FetchChunks(_ context.Context, first, end uint64, _ int, verify func([]byte) error) error {
	data, err := s.peer.ReadChunks(s.stream, first, end)
	if err == nil && s.checkFetch != nil {
		err = s.checkFetch(s.stream)
	}
	if err != nil {
		return err
	}
	s.byteCounts[s.stream.Kind].Add(int64(len(data)))
	return verify(data)
}
