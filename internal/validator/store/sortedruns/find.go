package sortedruns

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
)

// keysPerLock bounds the wait of a new run for a lookup on a slow disk.
const keysPerLock = 512

// Find calls visit for the values of key, newest run first, until visit returns false.
func (x *Index) Find(key uint64, visit func(value uint64) bool) error {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	buffers := acquireReader()
	defer releaseReader(buffers)
	for _, source := range slices.Backward(x.runs) {
		if isStopped, err := buffers.visitValues(source, Record{Key: key}, visit); isStopped || err != nil {
			return err
		}
	}
	return nil
}

// probe is the next run that may have a key.
type probe struct{ keyIndex, runIndex int }

// FindNewest calls visit with the index and the newest value of each of keys that a map has. Its disk reads overlap.
func (x *Index) FindNewest(keys []uint64, visit func(keyIndex int, value uint64)) error {
	probes := make([]probe, 0, min(len(keys), keysPerLock))
	for first := 0; first < len(keys); first += keysPerLock {
		err := x.findChunk(keys[first:min(len(keys), first+keysPerLock)], probes, func(keyIndex int, value uint64) { visit(first+keyIndex, value) })
		if err != nil {
			return err
		}
	}
	return nil
}

// findChunk reads one run for each key, and repeats that for the keys that it did not have.
func (x *Index) findChunk(keys []uint64, probes []probe, visit func(keyIndex int, value uint64)) error {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	buffers := acquireReader()
	defer releaseReader(buffers)
	x.warmFilters(keys)
	for keyIndex, key := range keys {
		probes = x.appendProbe(probes, keyIndex, key, len(x.runs))
	}
	for len(probes) > 0 {
		var nextProbes []probe
		if err := store.RunReads(len(probes), func(index int) {
			x.runs[probes[index].runIndex].startSearch(keys[probes[index].keyIndex])
		}, func(index int) error {
			keyIndex, runIndex := probes[index].keyIndex, probes[index].runIndex
			isFound, err := buffers.visitStoredValues(x.runs[runIndex], Record{Key: keys[keyIndex]}, func(value uint64) bool {
				visit(keyIndex, value)
				return false
			})
			if !isFound {
				nextProbes = x.appendProbe(nextProbes, keyIndex, keys[keyIndex], runIndex)
			}
			return err
		}); err != nil {
			return err
		}
		probes = nextProbes
	}
	return nil
}

// appendProbe appends the newest run before endRunIndex that may have key, if there is one.
func (x *Index) appendProbe(probes []probe, keyIndex int, key uint64, endRunIndex int) []probe {
	for runIndex, source := range slices.Backward(x.runs[:endRunIndex]) {
		if source.mayContain(key) {
			return append(probes, probe{keyIndex: keyIndex, runIndex: runIndex})
		}
	}
	return probes
}

// warmFilters loads the filter blocks of keys, so that their cache misses overlap. The result only keeps the compiler from
// removing the loads.
//
//go:noinline
func (x *Index) warmFilters(keys []uint64) (sum byte) {
	for _, source := range x.runs {
		if source.residentFilter == nil {
			continue
		}
		for _, key := range keys {
			sum += source.residentFilter[source.getFilterBlock(key)*filterBlockBytes]
		}
	}
	return sum
}

// ListValues returns the lowest limit values of key from start to before end. It needs the values of
// each Add to exceed all earlier ones.
func (x *Index) ListValues(key, start, end uint64, limit int) (values []uint64, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	buffers := acquireReader()
	defer releaseReader(buffers)
	for _, source := range x.runs {
		if err == nil && len(values) < limit && start < end && source.MaxValue >= start && source.MinValue < end {
			_, err = buffers.visitValues(source, Record{Key: key, Value: start}, func(value uint64) bool {
				if value < end {
					values = append(values, value)
				}
				return value < end && len(values) < limit
			})
		}
	}
	return values, err
}

// FindLastValue returns the highest value of key before end, under the condition of ListValues.
func (x *Index) FindLastValue(key, end uint64) (value uint64, exists bool, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	buffers := acquireReader()
	defer releaseReader(buffers)
	for _, source := range slices.Backward(x.runs) {
		if source.MinValue >= end {
			continue
		}
		count, err := buffers.findLowerBound(source, Record{Key: key, Value: end})
		if err != nil {
			return 0, false, err
		}
		if count > 0 {
			if record, err := buffers.readRecord(source, count-1); err != nil || record.Key == key {
				return record.Value, err == nil, err
			}
		}
	}
	return 0, false, nil
}
