package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Each index numbers its runs from 1, and a page's checksum does not name its file. So runChecksumsName has a checksum of the end of
// each run, which tells it from a run of another index. It is not part of the restart point, which commit 6024621 would then take for damage.
const (
	runChecksumsName = "run-checksums"
	runEndBytes      = 4096
	maxRunNameBytes  = 255
)

type runChecksum struct {
	name     string
	checksum uint32
}

type runChecksums []runChecksum

func (r *runChecksums) Code(c *codec.Coder) {
	codec.List(c, "runs", (*[]runChecksum)(r), math.MaxInt32, func(run *runChecksum, c *codec.Coder) {
		c.String("name", &run.name, maxRunNameBytes)
		codec.Uint32(c, &run.checksum)
	})
}

// computeRunChecksums covers each run in the directory. That of a run that is still being written is replaced before a restart point lists it.
func (d *dataDirectory) computeRunChecksums() (runs runChecksums, _ error) {
	names, err := d.fileSystem.ListDirectory(d.getPath(indexName))
	for index := 0; index < len(names) && err == nil; index++ {
		if extension := filepath.Ext(names[index]); extension == ".run" || extension == ".hashes" {
			var end []byte
			end, err = d.readRunEnd(names[index])
			// A CRC of pages that end with their own CRC depends little on their content.
			runs = append(runs, runChecksum{name: names[index], checksum: binary.BigEndian.Uint32(new(d.network.Digest("run", end))[:])})
		}
	}
	return runs, err
}

func (d *dataDirectory) readRunEnd(name string) ([]byte, error) {
	file, err := d.fileSystem.Open(d.getIndexPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, min(size, runEndBytes))
	if count, err := file.ReadAt(data, size-int64(len(data))); count < len(data) {
		return nil, err
	}
	return data, nil
}

// saveRunChecksums precedes each restart point.
func (d *dataDirectory) saveRunChecksums() error {
	runs, err := d.computeRunChecksums()
	if err != nil {
		return err
	}
	return store.WriteSealedFile(d.fileSystem, d.getIndexPath(runChecksumsName), &runs)
}

// checkRunChecksums follows the removal of the unlisted runs. It accepts a run without a stored checksum.
func (d *dataDirectory) checkRunChecksums() error {
	var stored runChecksums
	if err := store.ReadSealedFile(d.fileSystem, d.getIndexPath(runChecksumsName), &stored); errors.Is(err, store.ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	runs, err := d.computeRunChecksums()
	for _, run := range runs {
		if err == nil && slices.ContainsFunc(stored, func(other runChecksum) bool { return other.name == run.name && other != run }) {
			err = fmt.Errorf("%w: %s belongs to another index", store.ErrDamaged, d.getIndexPath(run.name))
		}
	}
	return err
}
