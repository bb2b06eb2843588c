// Package idindex finds the row of a key in a keytable.Table. It takes 6 bytes of disk for each key, and a fixed amount
// of memory. The newest keys are in hot runs, which have filters in memory, and all others in at most two cold runs. So a
// lookup of an absent key reads the disk at most twice, or three times during a long merge, and not at all for a recent UUIDv7. See journal/decisions/id-index.md.
//
// It has no write-ahead log and no manifest. Its owner stores its State.
package idindex

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/keytable"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// DefaultHotRecordCount needs 38 MiB of filters.
	DefaultHotRecordCount = 24 << 20
	filePrefix            = "ids-"
	// Extend writes runs of up to maxAddedRows, and hashes hashingChunkRows on each core.
	maxAddedRows     = 1 << 20
	hashingChunkRows = 1 << 14
	// maxUnmergedRuns bounds the open files of a rebuild.
	maxUnmergedRuns = 256
)

// Options are fixed for the life of an index.
type Options struct {
	// HashKey must be uniform, and unknown to clients.
	HashKey func(protocol.TransferKey) uint64
	// HotRecordCount is the size at which the hot runs are merged into a cold one. Filters cover up to twice as many
	// records, because more arrive during that merge.
	HotRecordCount uint64
}

// State lists the files of an index.
type State struct {
	Runs     []RunInfo
	TimeRuns []sortedruns.RunInfo
}

// Code implements codec.Message.
func (s *State) Code(c *codec.Coder) {
	codec.List(c, "ID runs", &s.Runs, math.MaxUint16, (*RunInfo).Code)
	codec.List(c, "time runs", &s.TimeRuns, math.MaxUint16, (*sortedruns.RunInfo).Code)
}

// Index is safe for concurrent use, with at most one Extend at a time. Lookups take no lock that a write holds. Reads return
// store.ErrDamaged for a damaged file.
type Index struct {
	fileSystem vfs.FS
	directory  string
	options    Options
	keys       *keytable.Table
	times      *sortedruns.Index
	view       atomic.Pointer[view]

	mergeMutex sync.Mutex

	mutex    sync.Mutex // serializes changes of view
	obsolete []uint64   // IDs of merged runs, whose files the owner's stored state may still name
	lastID   uint64
}

// view is the runs at one time, oldest first.
type view struct {
	runs    []*run
	buckets bucketCache
}

// Open opens the files of a State from GetState, and removes every other file of the index.
func Open(fileSystem vfs.FS, directory string, keys *keytable.Table, options Options, state State) (x *Index, err error) {
	x = &Index{fileSystem: fileSystem, directory: directory, options: options, keys: keys}
	x.view.Store(new(view))
	if x.times, err = sortedruns.Open(fileSystem, directory, timeRunOptions, state.TimeRuns); err != nil {
		return nil, err
	}
	if err := x.openRuns(state.Runs); err != nil {
		x.Close()
		return nil, err
	}
	return x, nil
}

func (x *Index) openRuns(infos []RunInfo) error {
	opened, listedPaths := x.view.Load(), make(map[string]bool)
	for _, info := range infos {
		file, err := x.fileSystem.Open(x.getPath(info.ID))
		if err != nil {
			return store.ClassifyReadError(err)
		}
		opened.runs = append(opened.runs, x.newRun(info, file, nil))
		x.lastID, listedPaths[x.getPath(info.ID)] = max(x.lastID, info.ID), true
	}
	if err := store.RemoveUnlistedFiles(x.fileSystem, x.directory, func(path string) bool {
		return !strings.HasPrefix(filepath.Base(path), filePrefix) || listedPaths[path]
	}); err != nil {
		return err
	}
	return errors.Join(parallel.CollectErrors(len(opened.runs), func(index int) error {
		source := opened.runs[index]
		if source.filter != nil {
			return source.fillFilter()
		}
		// The last page ends the file, so this finds any truncation.
		return source.pages.Read(source.PageCount-1, make([]byte, pageBytes))
	})...)
}

func (x *Index) getPath(id uint64) string {
	return filepath.Join(x.directory, formatFileName(id))
}

func formatFileName(id uint64) string { return fmt.Sprintf("%s%010d.hashes", filePrefix, id) }

// ListFileNames returns the file name of each run of s.
func (s *State) ListFileNames() []string {
	names := timeRunOptions.ListFileNames(s.TimeRuns)
	for _, info := range s.Runs {
		names = append(names, formatFileName(info.ID))
	}
	return names
}

// newRun gives a hot run an empty filter, if the limit allows that once replaced are gone.
func (x *Index) newRun(info RunInfo, file vfs.File, replaced []*run) *run {
	result := &run{RunInfo: info, pages: store.Table{File: file, Name: x.getPath(info.ID), RowBytes: pageBytes}}
	filteredCount := info.RecordCount
	for _, other := range x.view.Load().runs {
		if other.filter != nil && !slices.Contains(replaced, other) {
			filteredCount += other.RecordCount
		}
	}
	if info.Level != coldLevel && filteredCount <= 2*x.options.HotRecordCount {
		result.filter = make(filter, countFilterBlocks(info.RecordCount))
	}
	return result
}

// createRun writes and syncs a run, which then replaces the consecutive runs inputs, or follows all runs if there are none.
func (x *Index) createRun(info RunInfo, inputs []*run, fill func(*runWriter) error) error {
	x.mutex.Lock()
	x.lastID++
	info.ID = x.lastID
	x.mutex.Unlock()
	info.chooseLayout()
	file, err := x.fileSystem.Create(x.getPath(info.ID))
	if err != nil {
		return err
	}
	writer := newRunWriter(x.newRun(info, file, inputs))
	if err = fill(writer); err == nil {
		err = writer.finishRun()
	}
	if err != nil {
		file.Close()
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	runs := x.view.Load().runs
	first := len(runs)
	if len(inputs) > 0 {
		first = slices.Index(runs, inputs[0])
	}
	x.view.Store(&view{runs: slices.Concat(runs[:first], []*run{writer.run}, runs[first+len(inputs):])})
	for _, input := range inputs {
		input.pages.File.Close()
		x.obsolete = append(x.obsolete, input.ID)
	}
	return nil
}

// GetEndRow returns the number of rows of the key table that the index covers.
func (x *Index) GetEndRow() uint64 {
	if runs := x.view.Load().runs; len(runs) > 0 {
		return runs[len(runs)-1].EndRow
	}
	return 0
}

// Extend adds the rows of the key table from GetEndRow to before endRow. The files are synced, but not their directory.
func (x *Index) Extend(ctx context.Context, endRow uint64) error {
	for runCount := 1; x.GetEndRow() < endRow; runCount++ {
		firstRow := x.GetEndRow()
		err := errors.Join(x.addRun(firstRow, min(endRow, firstRow+maxAddedRows)), ctx.Err())
		if err == nil && runCount%maxUnmergedRuns == 0 {
			err = x.Merge(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (x *Index) addRun(firstRow, endRow uint64) error {
	records := make([]sortedruns.Record, endRow-firstRow)
	chunkBuckets := make([]map[timeBucket]struct{}, (len(records)+hashingChunkRows-1)/hashingChunkRows)
	if err := errors.Join(parallel.CollectErrors(len(chunkBuckets), func(chunk int) (err error) {
		start := chunk * hashingChunkRows
		chunkBuckets[chunk], err = x.hashRows(firstRow+uint64(start), records[start:min(len(records), start+hashingChunkRows)])
		return err
	})...); err != nil {
		return err
	}
	for _, buckets := range chunkBuckets[1:] {
		maps.Copy(chunkBuckets[0], buckets)
	}
	// A view that has the run must find its buckets.
	if err := x.addBuckets(chunkBuckets[0], firstRow); err != nil {
		return err
	}
	records = sortedruns.SortRecords(slices.DeleteFunc(records, func(hashed sortedruns.Record) bool { return hashed.Value == NoRow }))
	return x.createRun(RunInfo{FirstRow: firstRow, EndRow: endRow, RecordCount: uint64(len(records))}, nil, func(writer *runWriter) error {
		for _, sorted := range records {
			writer.addRecord(record{hash: sorted.Key >> (64 - hashBits), row: sorted.Value})
		}
		return nil
	})
}

// hashRows fills records with the rows from firstRow on, with NoRow for one without a key, and returns their time buckets.
func (x *Index) hashRows(firstRow uint64, records []sortedruns.Record) (map[timeBucket]struct{}, error) {
	keys, err := x.keys.Read(firstRow, firstRow+uint64(len(records)))
	buckets := make(map[timeBucket]struct{})
	var lastBucket timeBucket
	for index := range keys {
		records[index] = sortedruns.Record{Key: x.options.HashKey(keys[index]), Value: firstRow + uint64(index)}
		if keys[index] == keytable.NoKey {
			records[index].Value = NoRow
		} else if bucket := getTimeBucket(&keys[index]); bucket != 0 && bucket != lastBucket {
			buckets[bucket], lastBucket = struct{}{}, bucket
		}
	}
	return buckets, err
}

// GetState must not overlap Extend. The caller stores the state durably, and then calls removeObsolete to delete the files
// that only earlier states name.
func (x *Index) GetState() (state State, removeObsolete func() error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, current := range x.view.Load().runs {
		state.Runs = append(state.Runs, current.RunInfo)
	}
	var removeTimeRuns func() error
	state.TimeRuns, removeTimeRuns = x.times.ListRuns()
	obsolete := x.obsolete
	x.obsolete = nil
	return state, func() error {
		err := removeTimeRuns()
		for _, id := range obsolete {
			err = errors.Join(err, x.fileSystem.Remove(x.getPath(id)))
		}
		return err
	}
}

// Close closes the files of the index, but not the key table. Later reads that need a file fail.
func (x *Index) Close() error {
	err := x.times.Close()
	for _, current := range x.view.Load().runs {
		err = errors.Join(err, current.pages.File.Close())
	}
	return err
}
