package ledger

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Names in the index's directory.
const (
	restartPointName = "restart-point"
	// earlierRestartPointName is that of storage versions 1 and 2, whose index has no key table.
	earlierRestartPointName = "checkpoint"
	rebuildMarkerName       = "rebuild"
)

// restartPoint is the state from which Open replays the log.
type restartPoint struct {
	header   protocol.Header
	registry *registry.Registry
	// scanStart is at or before the record of every later block.
	scanStart store.Address
	// highestBatchAddress is the highest address that a block up to header refers to.
	highestBatchAddress store.Address
	files               index.Files
	changes             statesync.LogEnd
	missingHeights      HeightRange
	// isEarlier selects the format of earlierRestartPointName, which is only decoded.
	isEarlier bool
}

func (p *restartPoint) Code(c *codec.Coder) {
	p.header.Code(c)
	if c.IsDecoding() {
		p.registry = new(registry.Registry)
	}
	p.registry.Code(c)
	if p.isEarlier {
		codec.Uint64(c, &p.files.RowCount)
		codec.Uint64(c, &p.files.BatchRowCount)
	} else {
		p.files.Code(c)
	}
	codec.Uint64(c, &p.scanStart)
	codec.Uint64(c, &p.highestBatchAddress)
	if p.isEarlier {
		var idRuns []sortedruns.RunInfo
		for _, runs := range []*[]sortedruns.RunInfo{&idRuns, &p.files.Balances, &p.files.Postings} {
			codec.List(c, "runs", runs, math.MaxUint16, (*sortedruns.RunInfo).Code)
		}
	}
	if c.IsDecoding() && c.Remaining() == 0 {
		return // Storage version 1 has no change log, so its index is rebuilt.
	}
	p.changes.Code(c)
	p.missingHeights.Code(c)
}

func (l *Ledger) getIndexPath(name string) string {
	return filepath.Join(l.directory.getPath(indexName), name)
}

// removeIndexFiles durably removes those of names that exist, in order.
func (l *Ledger) removeIndexFiles(names ...string) error {
	for _, name := range names {
		err := l.directory.fileSystem.Remove(l.getIndexPath(name))
		if err == nil {
			err = l.directory.fileSystem.SyncDirectory(l.directory.getPath(indexName))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// loadRestartPoint returns the stored restart point. If there is none, or the index must be rebuilt, it returns
// the state at genesis, from which opening the index replaces every file.
func (l *Ledger) loadRestartPoint(forcesRebuild bool) (*restartPoint, error) {
	fileSystem, directory := l.directory.fileSystem, l.directory.getPath(indexName)
	names, err := fileSystem.ListDirectory(directory)
	if err != nil {
		return nil, err
	}
	if !forcesRebuild && !slices.Contains(names, rebuildMarkerName) {
		state, name := &restartPoint{changes: statesync.NewLogEnd(l.genesis)}, restartPointName
		if state.isEarlier = !slices.Contains(names, name); state.isEarlier {
			name = earlierRestartPointName
		}
		if err := store.ReadSealedFile(fileSystem, l.getIndexPath(name), state); err == nil && state.changes.Height == state.header.Height {
			// A killed process may have renamed it without a sync, and the files of its predecessor are about to be removed.
			return state, fileSystem.SyncDirectory(directory)
		} else if errors.Is(err, protocol.ErrUnsupportedVersion) {
			return nil, fmt.Errorf("a later release has written blocks here; install it again: %w", protocol.ErrUnsupportedVersion)
		} else if err != nil && !errors.Is(err, store.ErrDamaged) {
			return nil, err
		}
	}
	if err := l.removeIndexFiles(accumulatorName, earlierRestartPointName, restartPointName, rebuildMarkerName); err != nil {
		return nil, err
	}
	initial, err := registry.NewFromGenesis(l.genesis)
	return &restartPoint{header: l.genesis.BuildHeader(), registry: initial, changes: statesync.NewLogEnd(l.genesis)}, err
}

// openIndex opens the files of state, and gives an index of an earlier storage version its key table and ID runs.
func (l *Ledger) openIndex(state *restartPoint) (err error) {
	l.index, l.view, err = index.Open(index.Config{
		FileSystem: l.directory.fileSystem, Directory: l.directory.getPath(indexName), KeyDirectory: l.directory.getPath(idsName),
		Network: l.network, Hasher: l.executor.Hasher, HotIDCount: l.limits.hotIDCount, ReportDamage: l.reportIndexDamage,
	}, state.header.Height, l.getFloor(), state.files)
	if errors.Is(err, store.ErrDamaged) {
		return fmt.Errorf("%w: %w", ErrIndexDamaged, err)
	}
	if l.flushedView = l.view; err == nil && state.isEarlier {
		if err = l.view.FillKeyTable(); err == nil {
			state.isEarlier = false
			err = l.saveRestartPoint(l.view, state)
		}
	}
	if err != nil {
		return err
	}
	l.restartHeight.Store(state.header.Height)
	l.openLocalHistory()
	return l.removeIndexFiles(earlierRestartPointName)
}

// reportIndexDamage stops the ledger, and makes the next Open rebuild the index.
func (l *Ledger) reportIndexDamage(err error) error {
	l.requestRebuild.Do(func() {
		if l.checkWritable() == nil {
			// If this fails, the next process finds the same damage.
			_ = vfs.ReplaceFile(l.directory.fileSystem, l.getIndexPath(rebuildMarkerName), nil)
		}
	})
	return l.fail(fmt.Errorf("%w: %w", ErrIndexDamaged, err))
}

// startRestartPointIfDue needs l.commitMutex.
func (l *Ledger) startRestartPointIfDue(headAddress store.Address) {
	view, flushed, limits := l.view, l.flushedView, &l.limits
	if view.RowCount-flushed.RowCount >= limits.flushRows || view.Height-flushed.Height >= limits.flushBlocks || view.ByteCount-flushed.ByteCount >= limits.flushBytes {
		l.scheduleRestartPoint(headAddress)
	}
}

// startRestartPoint writes a restart point of the head in the background. headAddress is at or before every record that is
// appended later.
func (l *Ledger) startRestartPoint(headAddress store.Address) {
	l.scheduleRestartPoint(headAddress)
	l.waitForLogEndRead()
}

// waitForLogEndRead returns once the latest restart point has the end of the change log, which may then move.
func (l *Ledger) waitForLogEndRead() {
	if l.logEndRead != nil {
		<-l.logEndRead
	}
}

// scheduleRestartPoint is startRestartPoint without the wait for the head's change record, which takes longer than the rest of a commit.
func (l *Ledger) scheduleRestartPoint(headAddress store.Address) {
	view, head, logEndRead := l.view, l.head, make(chan struct{})
	state := &restartPoint{
		header: l.head.Header, registry: l.head.Registry,
		scanStart: min(headAddress, l.unapplied.getLowestAddressAbove(view.Height)), highestBatchAddress: l.highestBatchAddress,
		missingHeights: l.GetMissingRange(),
	}
	var certified changelog.Checkpoint
	l.logEndRead = logEndRead
	l.backgroundTasks.Go(func() {
		defer close(logEndRead)
		state.changes, certified = l.checkpoints.GetLogEnd(), l.checkpoints.FindCertifiedCheckpoint(head)
	})
	pending := l.buildPendingList(state)
	l.startIndexWrite(func() error {
		<-logEndRead
		if err := l.checkpoints.SaveCertified(certified); err != nil {
			return err
		}
		if err := l.writePendingList(pending); err != nil {
			return err
		}
		return l.saveRestartPoint(view, state)
	})
}

// startIndexWrite runs write, which flushes l.view, in the background. It waits for the previous one, which bounds memory.
func (l *Ledger) startIndexWrite(write func() error) {
	l.indexWriter.Wait()
	if l.checkWritable() != nil {
		return
	}
	l.flushedView = l.view
	height := l.view.Height
	l.indexWriter.Go(func() {
		if err := write(); err != nil {
			_ = l.fail(fmt.Errorf("write the index at height %d: %w", height, err))
		}
	})
}

func (l *Ledger) saveRestartPoint(view *index.View, state *restartPoint) error {
	// Close waits for this, so that the next Open replays less.
	err := view.Save(context.WithoutCancel(l.background), func(files index.Files) error {
		state.files = files
		return store.WriteSealedFile(l.directory.fileSystem, l.getIndexPath(restartPointName), state)
	})
	if err == nil {
		l.restartHeight.Store(view.Height)
	}
	return err
}

func (l *Ledger) runMerges() {
	if err := l.index.RunMerges(l.background); l.background.Err() == nil {
		_ = l.fail(fmt.Errorf("merge index files: %w", err))
	}
}
