package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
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
	missingHeights      blocklog.HeightRange
	// isEarlier selects the format of earlierRestartPointName, which is only decoded.
	isEarlier bool
	// lacksStateTable reports the format of storage version 2 or 3, whose counters are among the balances. It is only decoded.
	lacksStateTable bool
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
	if c.IsDecoding() && c.Remaining() == 0 {
		p.lacksStateTable = true
		return
	}
	codec.List(c, "state table runs", &p.files.StateTable, math.MaxUint16, (*statetable.RunInfo).Code)
}

func (d *dataDirectory) getIndexPath(name string) string {
	return filepath.Join(d.getPath(indexName), name)
}

// removeIndexFiles durably removes those of names that exist, in order.
func (d *dataDirectory) removeIndexFiles(names ...string) error {
	for _, name := range names {
		err := d.fileSystem.Remove(d.getIndexPath(name))
		if err == nil {
			err = d.fileSystem.SyncDirectory(d.getPath(indexName))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// loadRestartPoint returns the stored restart point. If there is none, or the index must be rebuilt, it returns
// the state at genesis, from which opening the index replaces every file.
func (d *dataDirectory) loadRestartPoint(genesis *protocol.Genesis, forcesRebuild bool) (*restartPoint, error) {
	fileSystem, directory := d.fileSystem, d.getPath(indexName)
	names, err := fileSystem.ListDirectory(directory)
	if err != nil {
		return nil, err
	}
	if !forcesRebuild && !slices.Contains(names, rebuildMarkerName) {
		state, name := &restartPoint{changes: statesync.NewLogEnd(genesis)}, restartPointName
		if state.isEarlier = !slices.Contains(names, name); state.isEarlier {
			name = earlierRestartPointName
		}
		if err := store.ReadSealedFile(fileSystem, d.getIndexPath(name), state); err == nil && state.changes.Height == state.header.Height {
			// A killed process may have renamed it without a sync, and the files of its predecessor are about to be removed.
			return state, fileSystem.SyncDirectory(directory)
		} else if errors.Is(err, protocol.ErrUnsupportedVersion) {
			return nil, fmt.Errorf("a later release has written blocks here; install it again: %w", protocol.ErrUnsupportedVersion)
		} else if err != nil && !errors.Is(err, store.ErrDamaged) {
			return nil, err
		}
	}
	if err := d.removeIndexFiles(accumulatorName, earlierRestartPointName, restartPointName, rebuildMarkerName); err != nil {
		return nil, err
	}
	initial, err := registry.NewFromGenesis(genesis)
	return &restartPoint{header: genesis.BuildHeader(), registry: initial, changes: statesync.NewLogEnd(genesis)}, err
}

// writeRebuildMarker makes the next loadRestartPoint return the state at genesis.
func (d *dataDirectory) writeRebuildMarker() error {
	return vfs.ReplaceFile(d.fileSystem, d.getIndexPath(rebuildMarkerName), nil)
}
