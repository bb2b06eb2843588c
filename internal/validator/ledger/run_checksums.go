package ledger

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Each index numbers its runs from 1, and a page's checksum does not name its file. So runChecksumsName has a checksum of the end of
// each run, which tells it from a run of another index. It is not part of the restart point, which release 0.3 would then take for damage.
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

func (r runChecksums) findRun(name string) int {
	return slices.IndexFunc(r, func(run runChecksum) bool { return run.name == name })
}

// addRunChecksums returns known, followed by the checksums of the other runs of names.
func (d *dataDirectory) addRunChecksums(known runChecksums, names []string) (runChecksums, error) {
	runs := slices.Clone(known)
	for _, name := range names {
		if known.findRun(name) >= 0 {
			continue
		}
		end, err := d.readRunEnd(name)
		if err != nil {
			return nil, err
		}
		// A CRC of pages that end with their own CRC depends little on their content.
		runs = append(runs, runChecksum{name: name, checksum: binary.BigEndian.Uint32(new(d.network.Digest("run", end))[:])})
	}
	return runs, nil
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

// saveRunChecksums precedes the restart point that lists names, and also covers the runs of the previous one. It reads each run once,
// because another file can take its name.
func (w *indexWriter) saveRunChecksums(names []string) error {
	runs, err := w.directory.addRunChecksums(w.runChecksums, names)
	if err == nil {
		err = store.WriteSealedFile(w.directory.fileSystem, w.directory.getIndexPath(runChecksumsName), &runs)
	}
	w.runChecksums = slices.DeleteFunc(runs, func(run runChecksum) bool { return !slices.Contains(names, run.name) })
	return err
}

// checkRunChecksums takes the runs of the restart point at Open. It accepts a run without a stored checksum.
func (w *indexWriter) checkRunChecksums(names []string) (err error) {
	if w.runChecksums, err = w.directory.addRunChecksums(nil, names); err != nil {
		return err
	}
	var stored runChecksums
	if err := store.ReadSealedFile(w.directory.fileSystem, w.directory.getIndexPath(runChecksumsName), &stored); err != nil {
		return ignoreDamage(err)
	}
	for _, run := range w.runChecksums {
		if index := stored.findRun(run.name); index >= 0 && stored[index] != run {
			return fmt.Errorf("%w: %s belongs to another index", store.ErrDamaged, w.directory.getIndexPath(run.name))
		}
	}
	return nil
}
