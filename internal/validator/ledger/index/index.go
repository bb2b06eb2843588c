// Package index stores what execution derives from blocks: rows of blocks and entries, IDs, balances, the state table, and the
// postings of feeds and statements. Readers use an immutable View, so they never wait for a commit, nor a commit for them.
//
// It has no write-ahead log. Its owner stores Files in a restart point, and adds the later blocks again after a restart.
package index

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/idindex"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/keytable"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Every transfer reads balances, so they keep few runs. Postings merge rarely, to save writes.
var (
	balanceRunOptions = sortedruns.Options{Name: "balances", FanIn: 4, FilterMemoryBytes: 128 << 20, KeepsNewest: true}
	postingRunOptions = sortedruns.Options{Name: "postings", FanIn: 16}
)

// Config is fixed for the life of an Index.
type Config struct {
	FileSystem vfs.FS
	// KeyDirectory has the key table, which a rebuild does not replace.
	Directory, KeyDirectory string
	Network                 protocol.Network
	execution.Hasher
	// HotIDCount is idindex.Options.HotRecordCount.
	HotIDCount uint64
	// ReportDamage gets each store.ErrDamaged, and returns the error for the caller.
	ReportDamage func(error) error
}

// Files describes the stored index at some height. The zero value is an empty index.
type Files struct {
	RowCount, BatchRowCount uint64
	IDs                     idindex.State
	Balances, Postings      []sortedruns.RunInfo
	StateTable              []statetable.RunInfo
}

// Code implements codec.Message, without StateTable, which storage version 3 lacks.
func (f *Files) Code(c *codec.Coder) {
	codec.Uint64(c, &f.RowCount)
	codec.Uint64(c, &f.BatchRowCount)
	f.IDs.Code(c)
	codec.List(c, "balance runs", &f.Balances, math.MaxUint16, (*sortedruns.RunInfo).Code)
	codec.List(c, "posting runs", &f.Postings, math.MaxUint16, (*sortedruns.RunInfo).Code)
}

// ListRunNames returns the file name of each run of f.
func (f *Files) ListRunNames() []string {
	return slices.Concat(f.IDs.ListFileNames(), balanceRunOptions.ListFileNames(f.Balances), postingRunOptions.ListFileNames(f.Postings),
		statetable.ListFileNames(f.StateTable))
}

// Index is safe for concurrent use, with one caller that adds blocks and one Flush at a time.
type Index struct {
	Config
	// Keys has the key of every row.
	Keys *keytable.Table

	entries, batches, blocks store.Table
	// blockMutex keeps a reader from seeing half of a block row's replacement.
	blockMutex         sync.RWMutex
	ids                *idindex.Index
	balances, postings *sortedruns.Index
	stateRuns          *statetable.Runs
	balanceCache       balanceCache
	accountAmounts     map[execution.AccountAmount]*accountAmountCache
	// accountAmountCapacity is maxCachedAccountAmounts, which tests reduce.
	accountAmountCapacity int
	closers               []io.Closer

	// The runs hold every block up to flushedHeight, and none above flushingHeight.
	flushedHeight, flushingHeight atomic.Uint64
	// previousFlushedHeight is that before the latest Flush. New views keep the blocks above it in memory.
	previousFlushedHeight atomic.Uint64
	// releasedCursor is the end of the postings that no reader needs, and releasedBatchRows that of the batch rows.
	releasedCursor, releasedBatchRows      atomic.Uint64
	idMerges, sortedRunMerges, stateMerges chan struct{}
}

// Open opens files, which are those at height, and returns the view of that height. The blocks up to floorHeight may lack
// their entry rows, batch rows and postings.
func Open(config Config, height, floorHeight uint64, files Files) (*Index, *View, error) {
	x := &Index{
		Config: config, accountAmounts: newAccountAmountCaches(), accountAmountCapacity: maxCachedAccountAmounts,
		idMerges: make(chan struct{}, 1), sortedRunMerges: make(chan struct{}, 1), stateMerges: make(chan struct{}, 1),
	}
	if err := x.openFiles(height, floorHeight, files); err != nil {
		x.Close()
		return nil, nil, err
	}
	x.flushedHeight.Store(height)
	x.flushingHeight.Store(height)
	x.requestMerges()
	return x, &View{index: x, Height: height, RowCount: files.RowCount, BatchRowCount: files.BatchRowCount, baseHeight: height}, nil
}

func (x *Index) openFiles(height, floorHeight uint64, files Files) (err error) {
	openFile := x.FileSystem.Open
	if height == 0 {
		// An existing name may have failed its sync, and only a new one is sure to become durable.
		openFile = func(path string) (vfs.File, error) {
			if err := x.FileSystem.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			return x.FileSystem.Create(path)
		}
	}
	for _, layout := range []struct {
		table    *store.Table
		name     string
		rowBytes int
	}{{&x.entries, "entries", entryRowBytes}, {&x.batches, "batches", batchRowBytes}, {&x.blocks, "blocks", blockRowBytes}} {
		path := filepath.Join(x.Directory, layout.name)
		file, err := openFile(path)
		if err != nil {
			return store.ClassifyReadError(err)
		}
		file = store.SplitFile(x.FileSystem, path, file, store.MaxFileBytes)
		*layout.table, x.closers = store.Table{File: file, Name: path, RowBytes: layout.rowBytes}, append(x.closers, file)
	}
	if x.Keys, err = keytable.Open(x.FileSystem, x.KeyDirectory); err != nil {
		return err
	}
	x.closers = append(x.closers, x.Keys)
	if x.ids, err = idindex.Open(x.FileSystem, x.Directory, x.Keys, idindex.Options{HashKey: x.HashTransferKey, HotRecordCount: x.HotIDCount}, files.IDs); err != nil {
		return err
	}
	x.closers = append(x.closers, x.ids)
	if x.balances, err = sortedruns.Open(x.FileSystem, x.Directory, balanceRunOptions, files.Balances); err != nil {
		return err
	}
	x.closers = append(x.closers, x.balances)
	if x.postings, err = sortedruns.Open(x.FileSystem, x.Directory, postingRunOptions, files.Postings); err != nil {
		return err
	}
	x.closers = append(x.closers, x.postings)
	if x.stateRuns, err = statetable.Open(x.FileSystem, x.Directory, files.StateTable); err != nil {
		return err
	}
	x.closers = append(x.closers, x.stateRuns)
	if err := x.loadAccountAmounts(); err != nil {
		return err
	}
	return x.checkLastRows(height, floorHeight, files)
}

// checkLastRows finds a truncated table.
func (x *Index) checkLastRows(height, floorHeight uint64, files Files) (err error) {
	if height == 0 {
		return nil
	}
	if endRow := x.ids.GetEndRow(); endRow > 0 {
		_, err = x.Keys.Read(endRow-1, endRow)
	}
	_, lastErr := readRows[BlockRow](&x.blocks, height-1, height)
	if err = errors.Join(err, lastErr); err != nil || floorHeight >= height {
		return err
	}
	first, err := readRows[BlockRow](&x.blocks, floorHeight, floorHeight+1)
	if err == nil && files.RowCount > first[0].FirstRow {
		_, err = readRows[execution.EntryRow](&x.entries, files.RowCount-1, files.RowCount)
	}
	if err == nil && files.BatchRowCount > first[0].FirstBatchRow {
		_, err = readRows[batchRow](&x.batches, files.BatchRowCount-1, files.BatchRowCount)
	}
	return err
}

// Close closes the files without syncing them.
func (x *Index) Close() (err error) {
	for _, closer := range x.closers {
		err = errors.Join(err, closer.Close())
	}
	return err
}

func (x *Index) checkError(err error) error {
	if errors.Is(err, store.ErrDamaged) {
		return x.ReportDamage(err)
	}
	return err
}

// ScanBlockRows is the number of rows that a scan of the block table reads at once.
const ScanBlockRows = 2048

// ReadBlockRows returns the rows of the added blocks from firstHeight to lastHeight.
func (x *Index) ReadBlockRows(firstHeight, lastHeight uint64) ([]BlockRow, error) {
	x.blockMutex.RLock()
	rows, err := readRows[BlockRow](&x.blocks, firstHeight-1, lastHeight)
	x.blockMutex.RUnlock()
	return rows, x.checkError(err)
}

// ReadBlockRow returns the row of an added block.
func (x *Index) ReadBlockRow(height uint64) (*BlockRow, error) {
	rows, err := x.ReadBlockRows(height, height)
	if err != nil {
		return nil, err
	}
	return &rows[0], nil
}

// WriteBlockRow replaces the row of an added block. It is durable after SyncBlockRows.
func (x *Index) WriteBlockRow(height uint64, row *BlockRow) error {
	x.blockMutex.Lock()
	defer x.blockMutex.Unlock()
	return writeRows(&x.blocks, height-1, 1, func(int) codec.Message { return row })
}

// SyncBlockRows makes every completed WriteBlockRow durable.
func (x *Index) SyncBlockRows() error { return x.blocks.File.Sync() }

// ReadBatchAddresses returns the batch rows from firstRow to before endRow. It returns ErrReleased for rows below the floor.
func (x *Index) ReadBatchAddresses(firstRow, endRow uint64) ([]store.Address, error) {
	rows, err := readRows[batchRow](&x.batches, firstRow, endRow)
	addresses := make([]store.Address, len(rows))
	for index, row := range rows {
		addresses[index] = store.Address(row)
	}
	return addresses, x.checkReleasableRead(firstRow, &x.releasedBatchRows, err)
}

func (x *Index) writeBatchRows(firstRow uint64, addresses []store.Address) error {
	return writeRows(&x.batches, firstRow, len(addresses), func(index int) codec.Message { return (*batchRow)(&addresses[index]) })
}

// ReplaceBatchAddresses durably replaces the batch rows from firstRow on.
func (x *Index) ReplaceBatchAddresses(firstRow uint64, addresses []store.Address) error {
	if err := x.writeBatchRows(firstRow, addresses); err != nil || len(addresses) == 0 {
		return err
	}
	return x.batches.File.Sync()
}

// ReadEntryRows returns the entry rows from firstRow to before endRow. It returns ErrReleased for rows below the floor.
func (x *Index) ReadEntryRows(firstRow, endRow uint64) ([]execution.EntryRow, error) {
	rows, err := readRows[execution.EntryRow](&x.entries, firstRow, endRow)
	return rows, x.checkHistoryRead(NewCursor(firstRow, execution.SideDebit), err)
}

// VisitFirmRows calls visit for each side of a row from start to last, inclusive, that is a movement of firm, until it returns
// false. It skips the rows of other firms, which are most, without decoding them.
func (x *Index) VisitFirmRows(firm protocol.FirmID, start, last Cursor, visit func(Cursor, *execution.EntryRow) bool) error {
	firstRow := start.GetRowNumber()
	chunk := make([]byte, (last.GetRowNumber()+1-firstRow)*entryRowBytes)
	if err := x.checkHistoryRead(start, x.entries.Read(firstRow, chunk)); err != nil {
		return err
	}
	for cursor := start; cursor <= last; cursor++ {
		encodedRow := chunk[(cursor.GetRowNumber()-firstRow)*entryRowBytes:]
		if execution.GetEncodedFirm(encodedRow, cursor.GetSide()) != firm {
			continue
		}
		row := new(execution.EntryRow)
		if row.Code(codec.NewDecoder(encodedRow)); row.HasMovement(cursor.GetSide()) && !visit(cursor, row) {
			break
		}
	}
	return nil
}

func (x *Index) getSnapshotPath(epoch uint64) string {
	return filepath.Join(x.Directory, fmt.Sprintf("snapshot-%010d", epoch))
}

// WriteSnapshot durably stores the snapshot of an epoch in which it changes.
func (x *Index) WriteSnapshot(epoch uint64, snapshot *protocol.Snapshot) error {
	return store.WriteSealedFile(x.FileSystem, x.getSnapshotPath(epoch), snapshot)
}

// ReadSnapshot returns an argument of WriteSnapshot.
func (x *Index) ReadSnapshot(epoch uint64) (*protocol.Snapshot, error) {
	snapshot := new(protocol.Snapshot)
	if err := store.ReadSealedFile(x.FileSystem, x.getSnapshotPath(epoch), snapshot); err != nil {
		return nil, x.checkError(err)
	}
	return snapshot, nil
}
