// Package sortedruns is an on-disk multimap from uniform 64-bit keys to 64-bit values: immutable sorted
// files, merged in size tiers. Its memory use is bounded whatever its size.
//
// It has no write-ahead log and no manifest. Its owner buffers recent records, and stores the list of runs.
package sortedruns

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// Options are fixed for the life of an index.
type Options struct {
	Name  string // the prefix of its file names
	FanIn int    // the number of runs of one level that a merge combines
	// KeepsNewest makes it a map: each Add has distinct keys, and a merge keeps only a key's newest value.
	KeepsNewest bool
	// FilterMemoryBytes bounds the filters held in memory, those of the newest runs. A lookup reads about one page of
	// each other run, and a map merges those into one. With 0, runs have no filter.
	FilterMemoryBytes int
}

// Index is safe for concurrent use. Reads return store.ErrDamaged for
// a damaged file.
type Index struct {
	fileSystem vfs.FS
	directory  string
	options    Options

	mergeMutex  sync.Mutex
	filterMutex sync.Mutex // serializes changes to runs and to their resident filters

	mutex    sync.RWMutex
	runs     []*run   // oldest first, so levels do not increase
	obsolete []uint64 // IDs of merged runs, whose files the owner's stored list may still name
	lastID   uint64
}

// Open opens the runs of a list from ListRuns, and removes every other file of the index.
func Open(fileSystem vfs.FS, directory string, options Options, runs []RunInfo) (*Index, error) {
	index := &Index{fileSystem: fileSystem, directory: directory, options: options}
	if err := index.openRuns(runs); err != nil {
		index.Close()
		return nil, err
	}
	return index, nil
}

func (x *Index) openRuns(runs []RunInfo) error {
	isListed := make(map[string]bool)
	for _, info := range runs {
		path := x.getPath(info.ID)
		file, err := x.fileSystem.Open(path)
		if err != nil {
			return store.ClassifyReadError(err)
		}
		opened := newRun(info, file, path)
		x.runs, x.lastID, isListed[path] = append(x.runs, opened), max(x.lastID, info.ID), true
		// The last page ends the file, so this finds any truncation.
		if err := opened.pages.Read(info.countPages()-1, make([]byte, pageBytes)); err != nil {
			return err
		}
	}
	if err := store.RemoveUnlistedFiles(x.fileSystem, x.directory, func(path string) bool {
		return !strings.HasPrefix(filepath.Base(path), x.options.Name+"-") || isListed[path]
	}); err != nil {
		return err
	}
	return x.replaceRuns(nil, nil)
}

func (x *Index) getPath(id uint64) string {
	return filepath.Join(x.directory, x.options.formatFileName(id))
}

func (o Options) formatFileName(id uint64) string { return fmt.Sprintf("%s-%010d.run", o.Name, id) }

// ListFileNames returns the file name of each of runs.
func (o Options) ListFileNames(runs []RunInfo) (names []string) {
	for _, info := range runs {
		names = append(names, o.formatFileName(info.ID))
	}
	return names
}

// replaceRuns replaces the consecutive runs inputs by output, which may be nil, or appends output if there are none.
// It also chooses the resident filters, and reads them before it blocks lookups.
func (x *Index) replaceRuns(inputs []*run, output *run) error {
	x.filterMutex.Lock()
	defer x.filterMutex.Unlock()
	runs := slices.Clone(x.runs)
	first := len(runs)
	if len(inputs) > 0 {
		first = slices.Index(runs, inputs[0])
		runs = slices.Delete(runs, first, first+len(inputs))
	}
	if output != nil {
		runs = slices.Insert(runs, first, output)
	}
	filters := make([][]byte, len(runs))
	remainingBytes := uint64(x.options.FilterMemoryBytes)
	for index, candidate := range slices.Backward(runs) {
		length := candidate.FilterBlockCount * filterBlockBytes
		if length == 0 || length > remainingBytes {
			continue
		}
		remainingBytes -= length
		if filters[index] = candidate.residentFilter; filters[index] == nil {
			filters[index] = make([]byte, length)
			if err := candidate.filter.Read(0, filters[index]); err != nil {
				return err
			}
		}
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.runs = runs
	for index, candidate := range runs {
		candidate.residentFilter = filters[index]
	}
	for _, input := range inputs {
		input.pages.File.Close()
		x.obsolete = append(x.obsolete, input.ID)
	}
	return nil
}

// createRun writes up to maxRecordCount records to a new run, which replaces inputs.
func (x *Index) createRun(ctx context.Context, inputs []*run, level uint8, maxRecordCount uint64, next func() (Record, bool, error)) error {
	x.mutex.Lock()
	x.lastID++
	info := RunInfo{ID: x.lastID, Level: level}
	x.mutex.Unlock()
	if x.options.FilterMemoryBytes > 0 {
		info.FilterBlockCount = maxRecordCount/keysPerFilterBlock + 1
	}
	file, err := x.fileSystem.Create(x.getPath(info.ID))
	if err != nil {
		return err
	}
	output := newRun(info, file, x.getPath(info.ID))
	if err = writeRecords(ctx, output, next); err == nil {
		err = x.replaceRuns(inputs, output)
	}
	if err != nil {
		file.Close()
	}
	return err
}

// Add writes records, in any order, as the newest run. The file is synced, but not its directory.
func (x *Index) Add(records []Record) error { return x.AddSorted(SortRecords(records)) }

// AddSorted is Add for a result of SortRecords.
func (x *Index) AddSorted(records []Record) error {
	if len(records) == 0 {
		return nil
	}
	return x.createRun(context.Background(), nil, 0, uint64(len(records)), func() (record Record, exists bool, _ error) {
		if exists = len(records) > 0; exists {
			record, records = records[0], records[1:]
		}
		return record, exists, nil
	})
}

// VisitRecords calls visit for the records that a merge of all runs would keep, until that fails. It must not overlap a Merge.
func (x *Index) VisitRecords(ctx context.Context, visit func(Record) error) error {
	x.mutex.RLock()
	runs := x.runs
	x.mutex.RUnlock()
	records, err := newMerger(runs, x.options.KeepsNewest)
	for count := 0; err == nil; count++ {
		record, exists, readErr := records.readNext()
		if !exists || readErr != nil {
			return readErr
		}
		if err = visit(record); err == nil && count%recordsPerContextCheck == 0 {
			err = ctx.Err()
		}
	}
	return err
}

// DropRunsBelow removes the oldest runs whose values are all below value. It must not overlap a Merge.
func (x *Index) DropRunsBelow(value uint64) error {
	x.mutex.RLock()
	runs := x.runs
	x.mutex.RUnlock()
	if keptIndex := slices.IndexFunc(runs, func(source *run) bool { return source.MaxValue >= value }); keptIndex >= 0 {
		runs = runs[:keptIndex]
	}
	if len(runs) == 0 {
		return nil
	}
	return x.replaceRuns(runs, nil)
}

// ListRuns returns the current runs. The caller stores them durably, and then calls removeObsolete to
// delete the files that only earlier lists name.
func (x *Index) ListRuns() (runs []RunInfo, removeObsolete func() error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, current := range x.runs {
		runs = append(runs, current.RunInfo)
	}
	obsolete := x.obsolete
	x.obsolete = nil
	return runs, func() (err error) {
		for _, id := range obsolete {
			err = errors.Join(err, x.fileSystem.Remove(x.getPath(id)))
		}
		return err
	}
}

// Close closes the files. Later reads that need a file fail.
func (x *Index) Close() (err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, current := range x.runs {
		err = errors.Join(err, current.pages.File.Close())
	}
	return err
}
