package ledger

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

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

// floorFile stores the floor. It has one writer at a time, and any number of readers.
type floorFile struct {
	lifecycle *lifecycle
	directory *dataDirectory
	current   atomic.Pointer[floor]
}

func (f *floorFile) getFloor() *floor { return f.current.Load() }

func (f *floorFile) getHeight() uint64 { return f.current.Load().height }

// loadFloor replaces a damaged file by a floor of 0, and has the index rebuilt, which finds the blocks that the log lacks.
func (f *floorFile) loadFloor() error {
	stored := new(floor)
	err := store.ReadSealedFile(f.directory.fileSystem, f.directory.getPath(floorName), stored)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		f.current.Store(stored)
		return nil
	}
	if errors.Is(err, store.ErrDamaged) {
		if err = f.directory.removeIndexFiles(restartPointName); err == nil {
			err = f.saveFloor(floor{})
		}
	}
	return err
}

// saveFloor is for Open, and then for RunHistory.
func (f *floorFile) saveFloor(next floor) error {
	if err := store.WriteSealedFile(f.directory.fileSystem, f.directory.getPath(floorName), &next); err != nil {
		return f.lifecycle.fail(fmt.Errorf("save the history floor at height %d: %w", next.height, err))
	}
	f.current.Store(&next)
	return nil
}

// raiseFloor precedes the restart point of an import that has no rows up to height. RunHistory then fetches what the archive lacks.
func (f *floorFile) raiseFloor(height uint64) error {
	next := *f.getFloor()
	if height <= next.height {
		return nil
	}
	if next.unchecked.First == 0 {
		next.unchecked.First = next.height + 1
	}
	next.height, next.unchecked.Last = height, height
	return f.saveFloor(next)
}
