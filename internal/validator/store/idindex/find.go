package idindex

import (
	"math"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// NoRow is the result of a lookup of an absent key.
const NoRow = math.MaxUint64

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
	if len(probes) == 0 {
		return err
	}
	window := windowPool.Get().(*lookupWindow)
	defer windowPool.Put(window)
	return store.RunReads(len(probes), func(index int) {
		probes[index].source.startLookup(hashes[probes[index].keyIndex] >> (64 - hashBits))
	}, func(index int) error {
		keyIndex := probes[index].keyIndex
		return x.searchRun(probes[index].source, keys[keyIndex], hashes[keyIndex], &rows[keyIndex], window)
	})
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

// searchRun sets row if source has key. It compares each match with the key table, because different keys can have one hash.
func (x *Index) searchRun(source *run, key protocol.TransferKey, hash uint64, row *uint64, window *lookupWindow) error {
	matches, err := source.appendMatches(nil, hash>>(64-hashBits), window)
	for _, match := range matches {
		stored, err := x.keys.Read(match.row, match.row+1)
		if err != nil {
			return err
		}
		if stored[0] == key {
			*row = match.row
		}
	}
	return err
}
