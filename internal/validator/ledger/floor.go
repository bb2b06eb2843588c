package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	maxLocationBytes = 16 << 10
	// retainedName is in the index's directory.
	retainedName = "retained"
)

// floor divides the history. Blocks up to its height belong in history segments, and later ones are in the log and the index.
//
// A block's log records and rows are freed only once its segment has been compared with them, which removes the block from
// unchecked and retained. Until then they are served.
type floor struct {
	// height is a multiple of the checkpoint interval. It never decreases.
	height uint64
	// unchecked has the segments up to height that have not been seen at location. The file has only its bounds.
	unchecked blocklog.HeightSet
	// retained has the unchecked blocks whose rows and postings are still in the index.
	retained blocklog.HeightSet
	// location identifies the archive. See historyWorker.checkLocation.
	location string
	// witness is the highest segment that was checked at location.
	witness segmentUpload
}

// segmentUpload identifies one upload of a segment. The zero value is none.
type segmentUpload struct {
	number   uint64
	uploadID string
}

func (f *floor) Code(c *codec.Coder) {
	codec.Uint64(c, &f.height)
	bounds := f.unchecked.GetBounds()
	if bounds.Code(c); c.IsDecoding() {
		f.unchecked = f.unchecked.AddRange(bounds)
	}
	// The witness is part of the string, so the format is that of release 0.3, whose location then matches no archive.
	text := fmt.Sprintf("%s#%d %s", f.location, f.witness.number, f.witness.uploadID)
	c.String("location", &text, maxLocationBytes)
	if end := strings.LastIndexByte(text, '#'); c.IsDecoding() && end >= 0 {
		f.location = text[:end]
		_, _ = fmt.Sscanf(text[end:], "#%d %s", &f.witness.number, &f.witness.uploadID) // Without a witness, uploadID stays empty.
	}
}

// getReleasableHeight returns the height up to which the index needs no rows.
func (f *floor) getReleasableHeight() uint64 {
	if len(f.retained) > 0 {
		return f.retained[0].First - 1
	}
	return f.height
}

// raiseHeight adds the blocks up to height as unchecked.
func (f *floor) raiseHeight(height uint64) {
	f.unchecked, f.height = f.unchecked.AddRange(blocklog.HeightRange{First: f.height + 1, Last: height}), max(f.height, height)
}

// indexFloor is the index's own record of the blocks whose rows it may lack: those up to height, except retained.
type indexFloor struct {
	height   uint64
	retained blocklog.HeightSet
}

func (f *indexFloor) Code(c *codec.Coder) {
	codec.Uint64(c, &f.height)
	f.retained.Code(c)
}

// floorFile stores the floor. It has one writer at a time, and any number of readers.
type floorFile struct {
	lifecycle *lifecycle
	directory *dataDirectory
	current   atomic.Pointer[floor]
	// saved is the content of the file retainedName.
	saved indexFloor
}

func (f *floorFile) getFloor() *floor { return f.current.Load() }

func (f *floorFile) getHeight() uint64 { return f.current.Load().height }

// loadFloor restores a lost, damaged or outdated file from the index's record. If that is lost too, the floor is 0. A damaged
// file then has the index rebuilt, which finds the blocks that the log lacks; Ledger.checkIndexOrigin covers a missing one.
func (f *floorFile) loadFloor() error {
	stored := new(floor)
	if err := store.ReadSealedFile(f.directory.fileSystem, f.directory.getIndexPath(retainedName), &f.saved); errors.Is(err, store.ErrDamaged) {
		f.saved = indexFloor{}
	} else if err != nil {
		return err
	}
	err := store.ReadSealedFile(f.directory.fileSystem, f.directory.getPath(floorName), stored)
	if errors.Is(err, store.ErrDamaged) {
		stored = new(floor)
		if errors.Is(err, fs.ErrNotExist) || f.saved.height > 0 {
			err = nil
		} else if err = f.directory.removeIndexFiles(restartPointName); err == nil {
			err = f.saveFloor(floor{})
		}
	}
	if f.saved.height >= stored.height {
		stored.raiseHeight(f.saved.height)
		stored.retained = f.saved.retained
	}
	f.current.Store(stored)
	return err
}

// limitRetained follows loadFloor, with the height of the restart point. An import need not add the rows of later blocks.
func (f *floorFile) limitRetained(restartHeight uint64) error {
	next := *f.getFloor()
	if next.height == 0 {
		return nil
	}
	next.retained = next.retained.RemoveRanges(blocklog.HeightRange{First: restartHeight + 1, Last: math.MaxUint64})
	return f.saveFloor(next)
}

// saveFloor is for Open, and then for RunHistory.
func (f *floorFile) saveFloor(next floor) (err error) {
	if next.height != f.saved.height || !slices.Equal(next.retained, f.saved.retained) {
		f.saved = indexFloor{height: next.height, retained: next.retained}
		err = store.WriteSealedFile(f.directory.fileSystem, f.directory.getIndexPath(retainedName), &f.saved)
	}
	if err == nil {
		err = store.WriteSealedFile(f.directory.fileSystem, f.directory.getPath(floorName), &next)
	}
	if err != nil {
		return f.lifecycle.fail(fmt.Errorf("save the history floor at height %d: %w", next.height, err))
	}
	f.current.Store(&next)
	return nil
}

// raiseFloor adds the blocks up to height as unchecked, of which those above headHeight have no rows. RunHistory then stores what
// the archive lacks. In an import, it precedes the restart point.
func (f *floorFile) raiseFloor(headHeight, height uint64) error {
	next := *f.getFloor()
	if height <= next.height {
		return nil
	}
	next.retained = next.retained.AddRange(blocklog.HeightRange{First: next.height + 1, Last: headHeight})
	next.raiseHeight(height)
	return f.saveFloor(next)
}
