package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/store"
	"github.com/dovetail-clearing/dovetail/internal/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	checkpointName    = "checkpoint"
	rebuildMarkerName = "rebuild"
)

// checkpoint is the state from which Open replays the log.
type checkpoint struct {
	header                  protocol.Header
	registry                *Registry
	rowCount, batchRowCount uint64
	// scanStart is at or before the record of every later block.
	scanStart store.Address
	// highestBatchAddress is the highest address that a block up to header refers to.
	highestBatchAddress store.Address
	runs                [runsCount][]sortedruns.RunInfo
	changes             changeState
	missingHeights      HeightRange
}

func (p *checkpoint) Code(c *codec.Coder) {
	p.header.Code(c)
	if c.IsDecoding() {
		p.registry = new(Registry)
	}
	p.registry.Code(c)
	codec.Uint64(c, &p.rowCount)
	codec.Uint64(c, &p.batchRowCount)
	codec.Uint64(c, &p.scanStart)
	codec.Uint64(c, &p.highestBatchAddress)
	for kind := range p.runs {
		codec.List(c, "runs", &p.runs[kind], math.MaxUint16, (*sortedruns.RunInfo).Code)
	}
	if c.IsDecoding() && c.Remaining() == 0 {
		return // An earlier release wrote no change log.
	}
	p.changes.Code(c)
	p.missingHeights.Code(c)
}

// loadCheckpoint returns the stored checkpoint. If there is none, or the index must be rebuilt, it returns
// the state at genesis, from which opening the index replaces every file.
func (l *Ledger) loadCheckpoint(forcesRebuild bool) (*checkpoint, error) {
	fileSystem, directory := l.index.fileSystem, l.index.directory
	names, err := fileSystem.ListDirectory(directory)
	if err != nil {
		return nil, err
	}
	if !forcesRebuild && !slices.Contains(names, rebuildMarkerName) {
		state := &checkpoint{changes: newChangeState(l.genesis)}
		if err := store.ReadSealedFile(fileSystem, filepath.Join(directory, checkpointName), state); err == nil {
			// A killed process may have renamed it without a sync, and the files of its predecessor are about to be removed.
			return state, fileSystem.SyncDirectory(directory)
		} else if errors.Is(err, protocol.ErrUnsupportedVersion) {
			return nil, fmt.Errorf("a later release has written blocks here; install it again: %w", protocol.ErrUnsupportedVersion)
		} else if !errors.Is(err, store.ErrDamaged) {
			return nil, err
		}
	}
	for _, name := range []string{accumulatorName, checkpointName, rebuildMarkerName} {
		if err := fileSystem.Remove(filepath.Join(directory, name)); err == nil {
			if err := fileSystem.SyncDirectory(directory); err != nil {
				return nil, err
			}
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	registry, err := registry.NewFromGenesis(l.genesis)
	return &checkpoint{header: l.genesis.BuildHeader(), registry: registry, changes: newChangeState(l.genesis)}, err
}

// startCheckpointIfDue freezes a full memtable and writes it in the background. It needs l.commitMutex.
func (l *Ledger) startCheckpointIfDue(headAddress store.Address) {
	height, limits := l.head.Header.Height, &l.limits
	if l.rowCount-l.active.baseRow < limits.checkpointRows && height-l.active.baseHeight < limits.checkpointBlocks && l.active.byteCount < limits.checkpointBytes {
		return
	}
	l.startCheckpoint(headAddress)
}

// startCheckpoint writes an index checkpoint of the head. headAddress is at or before every record that is appended later.
func (l *Ledger) startCheckpoint(headAddress store.Address) {
	// The previous memtable leaves memory now, so its runs must exist.
	l.checkpointWriter.Wait()
	height, changes := l.head.Header.Height, l.changes.getState()
	if l.checkWritable() != nil {
		return
	}
	state := &checkpoint{
		header: l.head.Header, registry: l.head.Registry, rowCount: l.rowCount, batchRowCount: l.batchRowCount,
		scanStart: min(headAddress, l.unapplied.getLowestAddressAbove(height)), highestBatchAddress: l.highestBatchAddress,
		changes: changes, missingHeights: l.GetMissingRange(),
	}
	pending, certified, frozen := l.buildPendingList(state), l.findCertifiedCheckpoint(l.head), l.freezeMemtable(height)
	l.startIndexWrite(height, func() error {
		if err := l.changes.log.SaveCertified(certified); err != nil {
			return err
		}
		return l.writeCheckpoint(state, frozen, pending)
	})
}

// freezeMemtable returns the active memtable, whose last block has height, and replaces it.
func (l *Ledger) freezeMemtable(height uint64) *memtable {
	frozen, fresh := l.active, newMemtable(height, l.rowCount, l.active)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.previous, l.active = frozen, fresh
	return frozen
}

func (l *Ledger) startIndexWrite(height uint64, write func() error) {
	l.checkpointWriter.Go(func() {
		if err := write(); err != nil {
			_ = l.fail(fmt.Errorf("write checkpoint at height %d: %w", height, l.checkIndexError(err)))
			return
		}
		l.requestMerge()
	})
}

func (l *Ledger) writeCheckpoint(state *checkpoint, frozen *memtable, pending *pendingList) error {
	x := l.index
	if err := l.writePendingList(pending); err != nil {
		return err
	}
	if err := x.writeMemtable(frozen); err != nil {
		return err
	}
	var removers [runsCount]func() error
	for kind, runs := range x.runs {
		state.runs[kind], removers[kind] = runs.ListRuns()
	}
	for _, table := range []*store.Table{&x.entries, &x.batches, &x.blocks} {
		if err := table.File.Sync(); err != nil {
			return err
		}
	}
	// The names of the runs must be durable before the checkpoint that lists them.
	if err := x.fileSystem.SyncDirectory(x.directory); err != nil {
		return err
	}
	if err := store.WriteSealedFile(x.fileSystem, filepath.Join(x.directory, checkpointName), state); err != nil {
		return err
	}
	for _, removeObsolete := range removers {
		if err := removeObsolete(); err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) requestMerge() {
	select {
	case l.mergeRequests <- struct{}{}:
	default:
	}
}

// runMerges is separate from checkpoints, because a large merge takes many checkpoint intervals.
func (l *Ledger) runMerges() {
	for {
		select {
		case <-l.background.Done():
			return
		case <-l.mergeRequests:
		}
		for _, runs := range l.index.runs {
			if err := runs.Merge(l.background); err != nil {
				if l.background.Err() == nil {
					_ = l.fail(fmt.Errorf("merge index files: %w", l.checkIndexError(err)))
				}
				return
			}
		}
	}
}
