package statetable

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

const (
	filePrefix = "state-"
	// minMergeInputs keeps a small table from being merged after each Add.
	minMergeInputs = 4
	// maxPassedTombstones take a listing a few milliseconds.
	maxPassedTombstones = 32 << 10
)

// Runs is the table on disk: immutable files, of which the newest with a key has its row. Its memory use is bounded whatever
// its size. It has no write-ahead log and no manifest: its owner stores the list of runs.
//
// It is safe for concurrent use, with one Add or Clear at a time. Reads return store.ErrDamaged for a damaged file.
type Runs struct {
	fileSystem     vfs.FS
	directory      string
	cache          pageCache
	lastID         atomic.Uint64
	needsFullMerge atomic.Bool

	// mergeMutex is held while runs are replaced. It is taken before mutex.
	mergeMutex sync.Mutex

	mutex    sync.RWMutex
	runs     []*run   // oldest first; never modified in place
	obsolete []uint64 // IDs of replaced runs, whose files the owner's stored list may still name
}

func formatFileName(id uint64) string { return fmt.Sprintf("%s%010d.run", filePrefix, id) }

// ListFileNames returns the file name of each of runs.
func ListFileNames(runs []RunInfo) (names []string) {
	for _, info := range runs {
		names = append(names, formatFileName(info.ID))
	}
	return names
}

func (t *Runs) getPath(id uint64) string { return filepath.Join(t.directory, formatFileName(id)) }

// Open opens the runs of a list from ListRuns, and removes every other file of the table.
func Open(fileSystem vfs.FS, directory string, runs []RunInfo) (*Runs, error) {
	t := &Runs{fileSystem: fileSystem, directory: directory}
	if err := t.openRuns(runs); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

func (t *Runs) openRuns(runs []RunInfo) error {
	for _, info := range runs {
		opened, err := t.openRun(info, t.fileSystem.Open)
		if err != nil {
			return store.ClassifyReadError(err)
		}
		t.runs = append(t.runs, opened)
		t.lastID.Store(max(t.lastID.Load(), info.ID))
		// The root ends the file, so this finds any truncation.
		if _, err := opened.readPage(info.PageCount - 1); err != nil {
			return err
		}
	}
	names := ListFileNames(runs)
	return store.RemoveUnlistedFiles(t.fileSystem, t.directory, func(path string) bool {
		return !strings.HasPrefix(filepath.Base(path), filePrefix) || slices.Contains(names, filepath.Base(path))
	})
}

func (t *Runs) openRun(info RunInfo, openFile func(path string) (vfs.File, error)) (*run, error) {
	path := t.getPath(info.ID)
	file, err := openFile(path)
	return &run{RunInfo: info, pages: store.Table{File: file, Name: path, RowBytes: pageBytes}}, err
}

func (t *Runs) getRuns() []*run {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.runs
}

// createRun writes rows to a new run. It returns no run if there is no row.
func (t *Runs) createRun(ctx context.Context, rows Iterator) ([]*run, error) {
	first, exists, err := rows()
	if !exists {
		return nil, err
	}
	output, err := t.openRun(RunInfo{ID: t.lastID.Add(1)}, t.fileSystem.Create)
	if err != nil {
		return nil, err
	}
	if err := writeRun(ctx, output, first, rows); err != nil {
		return nil, errors.Join(err, output.pages.File.Close(), t.fileSystem.Remove(output.pages.Name))
	}
	return []*run{output}, nil
}

// Add writes rows as the newest run. The file is synced, but not its directory.
func (t *Runs) Add(rows Iterator) error {
	outputs, err := t.createRun(context.Background(), rows)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.runs = slices.Concat(t.runs, outputs)
	return err
}

// replaceRuns replaces the runs from index start to before end by outputs. It needs t.mergeMutex.
func (t *Runs) replaceRuns(start, end int, outputs []*run) (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, input := range t.runs[start:end] {
		err = errors.Join(err, input.pages.File.Close())
		t.obsolete = append(t.obsolete, input.ID)
	}
	t.runs = slices.Concat(t.runs[:start], outputs, t.runs[end:])
	return err
}

// Clear deletes every row.
func (t *Runs) Clear() error {
	t.mergeMutex.Lock()
	defer t.mergeMutex.Unlock()
	return t.replaceRuns(0, len(t.getRuns()), nil)
}

// Merge merges the oldest run that is no larger than all later ones together with them, until there is none. So the number of
// runs is logarithmic, and tombstones reach the oldest run, where they are dropped, before they outgrow it. With NeedsFullMerge, it first merges all runs.
func (t *Runs) Merge(ctx context.Context) error {
	t.mergeMutex.Lock()
	defer t.mergeMutex.Unlock()
	for {
		runs := t.getRuns()
		start := findMergeStart(runs)
		if t.NeedsFullMerge() {
			start = 0
		} else if len(runs)-start < minMergeInputs {
			return nil
		}
		rows := Merge(iterateRuns(runs[start:], (*run).readPage, AllKeys)...)
		if start == 0 {
			rows = rows.SkipTombstones()
		}
		outputs, err := t.createRun(ctx, rows)
		if err != nil {
			return err
		}
		if err := t.replaceRuns(start, len(runs), outputs); err != nil {
			return err
		}
		if start == 0 {
			t.needsFullMerge.Store(false)
		}
	}
}

// NeedsFullMerge reports whether a listing has passed so many tombstones that the next Merge drops all. So a client that has paid
// for tombstones once cannot make listings pass them again and again.
func (t *Runs) NeedsFullMerge() bool { return t.needsFullMerge.Load() }

// findMergeStart returns the index of the oldest run that is no larger than all later ones together, or len(runs).
func findMergeStart(runs []*run) int {
	start, laterPageCount := len(runs), uint64(0)
	for index, candidate := range slices.Backward(runs) {
		if candidate.PageCount <= laterPageCount {
			start = index
		}
		laterPageCount += candidate.PageCount
	}
	return start
}

func iterateRuns(runs []*run, readPage pageReader, keys Range) (iterators []Iterator) {
	for _, source := range runs {
		iterators = append(iterators, source.iterateRange(readPage, keys))
	}
	return iterators
}

// ListRuns returns the current runs. The caller stores them durably, and then calls removeObsolete to delete the files that
// only earlier lists name.
func (t *Runs) ListRuns() (runs []RunInfo, removeObsolete func() error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, current := range t.runs {
		runs = append(runs, current.RunInfo)
	}
	obsolete := t.obsolete
	t.obsolete = nil
	return runs, func() (err error) {
		for _, id := range obsolete {
			err = errors.Join(err, t.fileSystem.Remove(t.getPath(id)))
		}
		return err
	}
}

// FindValue returns the value of key, or nil. The caller must not modify it.
func (t *Runs) FindValue(key Key) ([]byte, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, source := range slices.Backward(t.runs) {
		_, leaf, offsets, err := source.findLeaf(t.cache.readPage, key)
		if err != nil {
			return nil, err
		}
		if len(offsets) > 0 && leaf.compareKey(offsets[0], key) == 0 {
			return leaf.getRow(offsets[0]).Value, nil
		}
	}
	return nil, nil
}

// ListRows returns the first limit rows in keys, after the changes of later, which are oldest first. It reads every tombstone that it
// passes, so a caller that deletes from the front of a range starts its next call behind them.
func (t *Runs) ListRows(keys Range, limit int, later []*Changes) ([]Row, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	readStored, tombstoneCount := Merge(iterateRuns(t.runs, t.cache.readPage, keys)...), 0
	inputs := []Iterator{func() (Row, bool, error) {
		row, exists, err := readStored()
		if exists && row.IsTombstone() {
			if tombstoneCount++; tombstoneCount > maxPassedTombstones {
				t.needsFullMerge.Store(true)
			}
		}
		return row, exists, err
	}}
	for _, changes := range later {
		if changes.HasRange(keys) {
			inputs = append(inputs, changes.IterateRange(keys))
		}
	}
	return Merge(inputs...).SkipTombstones().ReadRows(limit)
}

// Close closes the files. Later reads that need a file fail.
func (t *Runs) Close() (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, current := range t.runs {
		err = errors.Join(err, current.pages.File.Close())
	}
	return err
}
