package idindex

import (
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// NoRow is the result of a lookup of an absent key.
const NoRow = math.MaxUint64

// Once readsPerStep reads take slowStepTime, which the page cache does not, a lookup has up to maxParallelReads in flight.
const (
	readsPerStep     = 4
	slowStepTime     = 50 * time.Microsecond
	maxParallelReads = 32
)

// probe is a read of one run for one key.
type probe struct {
	keyIndex int
	source   *run
}

var windowPool = sync.Pool{New: func() any { return new(lookupWindow) }}

// FindRows sets rows[i] to the row of keys[i], where rows[i] is NoRow and the index has that key. hashes are those of Options.HashKey.
func (x *Index) FindRows(keys []protocol.TransferKey, hashes, rows []uint64) error {
	for {
		// A merge may have replaced and closed a run.
		current := x.view.Load()
		if err := x.findInView(current, keys, hashes, rows); err == nil || x.view.Load() == current {
			return err
		}
	}
}

func (x *Index) findInView(current *view, keys []protocol.TransferKey, hashes, rows []uint64) error {
	probes, err := x.listProbes(current, keys, hashes, rows)
	for isSlow := false; len(probes) > 0 && !isSlow && err == nil; {
		step, startTime := probes[:min(len(probes), readsPerStep)], time.Now()
		err = x.runProbes(step, keys, hashes, rows)
		probes, isSlow = probes[len(step):], time.Since(startTime) >= slowStepTime
	}
	if len(probes) == 0 || err != nil {
		return err
	}
	workerCount := min(maxParallelReads, (len(probes)+readsPerStep-1)/readsPerStep)
	var workers errgroup.Group
	for worker := range workerCount {
		workers.Go(func() error {
			return x.runProbes(probes[worker*len(probes)/workerCount:(worker+1)*len(probes)/workerCount], keys, hashes, rows)
		})
	}
	return workers.Wait()
}

func (x *Index) listProbes(current *view, keys []protocol.TransferKey, hashes, rows []uint64) (probes []probe, err error) {
	if len(current.runs) == 0 {
		return nil, nil
	}
	firstRows := make([]uint64, len(keys))
	var lastBucket timeBucket
	var lastFirstRow uint64
	for index := range keys {
		if bucket := getTimeBucket(&keys[index]); bucket != lastBucket {
			if lastFirstRow, err = x.findFirstRow(&current.buckets, bucket); err != nil {
				return nil, err
			}
			lastBucket = bucket
		}
		if firstRows[index] = lastFirstRow; rows[index] != NoRow {
			firstRows[index] = NoRow
		}
	}
	for _, source := range current.runs {
		for index, hash := range hashes {
			if firstRows[index] < source.EndRow && (source.filter == nil || source.filter.mayContain(hash>>(64-hashBits))) {
				probes = append(probes, probe{keyIndex: index, source: source})
			}
		}
	}
	return probes, nil
}

// runProbes compares each match with the key table, because different keys can have one hash. A key has one row, so
// only one probe writes its result.
func (x *Index) runProbes(probes []probe, keys []protocol.TransferKey, hashes, rows []uint64) error {
	window := windowPool.Get().(*lookupWindow)
	defer windowPool.Put(window)
	for _, next := range probes {
		matches, err := next.source.appendMatches(nil, hashes[next.keyIndex]>>(64-hashBits), window)
		if err != nil {
			return err
		}
		for _, match := range matches {
			stored, err := x.keys.Read(match.row, match.row+1)
			if err != nil {
				return err
			}
			if stored[0] == keys[next.keyIndex] {
				rows[next.keyIndex] = match.row
			}
		}
	}
	return nil
}
