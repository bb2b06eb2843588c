package ledger

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const maxLocationBytes = 16 << 10

// floor divides the history. Blocks up to its height are read from history segments, and later ones from the log and the index.
type floor struct {
	// height is a multiple of the checkpoint interval. It never decreases.
	height uint64
	// unchecked includes every height up to height whose segment has not been seen at location.
	unchecked HeightRange
	location  string
}

func (f *floor) Code(c *codec.Coder) {
	codec.Uint64(c, &f.height)
	f.unchecked.Code(c)
	c.String("location", &f.location, maxLocationBytes)
}

// loadFloor replaces a damaged file by a floor of 0, and has the index rebuilt, which finds the blocks that the log lacks.
func (l *Ledger) loadFloor() error {
	stored := new(floor)
	err := store.ReadSealedFile(l.directory.fileSystem, l.directory.getPath(floorName), stored)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		l.floor.Store(stored)
		return nil
	}
	if errors.Is(err, store.ErrDamaged) {
		if err = l.removeIndexFiles(restartPointName); err == nil {
			err = l.saveFloor(floor{})
		}
	}
	return err
}

func (l *Ledger) getFloor() uint64 { return l.floor.Load().height }

// saveFloor is for Open, and then for RunHistory.
func (l *Ledger) saveFloor(next floor) error {
	if err := store.WriteSealedFile(l.directory.fileSystem, l.directory.getPath(floorName), &next); err != nil {
		return l.fail(fmt.Errorf("save the history floor at height %d: %w", next.height, err))
	}
	l.floor.Store(&next)
	return nil
}

// raiseFloor precedes the restart point of an import that has no rows up to height. RunHistory then fetches what the archive lacks.
func (l *Ledger) raiseFloor(height uint64) error {
	next := *l.floor.Load()
	if height <= next.height {
		return nil
	}
	if next.unchecked.First == 0 {
		next.unchecked.First = next.height + 1
	}
	next.height, next.unchecked.Last = height, height
	return l.saveFloor(next)
}

// releaseRows frees the rows and postings up to the floor, and forgets what is damaged or missing there.
func (l *Ledger) releaseRows() error {
	height := min(l.getFloor(), l.Head().Header.Height)
	if height == 0 {
		return nil
	}
	row, err := l.index.ReadBlockRow(height)
	if err != nil {
		return err
	}
	l.index.ReleaseHistory(row)
	l.damage.removeUpTo(height)
	l.missing.removeUpTo(height)
	return nil
}

// releaseLog removes the log's segments that only blocks up to the floor need.
func (l *Ledger) releaseLog() error {
	// RestoreBlock appends its records before the block's row names them.
	l.missing.restoreMutex.Lock()
	l.commitMutex.Lock()
	floorHeight, view, lowest := l.getFloor(), l.view, min(l.log.GetEnd(), l.unapplied.getLowestAddressAbove(l.view.Height))
	l.batches.forgetCertifiedUpTo(floorHeight)
	for _, held := range l.batches.listBatches() {
		if held.record != nil {
			lowest = getLowestAddress(lowest, held.record.getAddress())
		}
	}
	l.commitMutex.Unlock()
	l.missing.restoreMutex.Unlock()
	for first := floorHeight + 1; first <= view.Height; first += scannedBlockRows {
		last := min(view.Height, first+scannedBlockRows-1)
		rows, err := l.index.ReadBlockRows(first, min(view.Height, last+1))
		if err != nil {
			return err
		}
		endBatchRow := view.BatchRowCount
		if last < view.Height {
			endBatchRow = rows[len(rows)-1].FirstBatchRow
		}
		addresses, err := l.index.ReadBatchAddresses(rows[0].FirstBatchRow, endBatchRow)
		if err != nil {
			return err
		}
		lowest = getLowestAddress(lowest, addresses...)
		for _, row := range rows {
			lowest = getLowestAddress(lowest, row.Address)
		}
	}
	if err := l.log.RemoveSegmentsBefore(lowest); err != nil {
		return l.fail(fmt.Errorf("remove the log up to height %d: %w", floorHeight, err))
	}
	return nil
}

// getLowestAddress ignores the address 0.
func getLowestAddress(lowest store.Address, addresses ...store.Address) store.Address {
	for _, address := range addresses {
		if address != 0 {
			lowest = min(lowest, address)
		}
	}
	return lowest
}
