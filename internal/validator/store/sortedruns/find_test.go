package sortedruns

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
)

const diskLatency = 200 * time.Microsecond

// slowFile has an empty page cache, on a disk that serves any number of requests at once.
type slowFile struct {
	vfs.File
	arrivalTimes map[int64]time.Time // by 4 KiB page
	requestCount *int
}

func (f slowFile) StartRead(offset, length int64) {
	lastCount := len(f.arrivalTimes)
	for page := offset >> 12; page <= (offset+length-1)>>12; page++ {
		if _, exists := f.arrivalTimes[page]; !exists {
			f.arrivalTimes[page] = time.Now().Add(diskLatency)
		}
	}
	*f.requestCount += min(1, len(f.arrivalTimes)-lastCount)
}

func (f slowFile) ReadAt(data []byte, offset int64) (int, error) {
	f.StartRead(offset, int64(len(data)))
	time.Sleep(max(time.Until(f.arrivalTimes[offset>>12]), time.Until(f.arrivalTimes[(offset+int64(len(data))-1)>>12])))
	return f.File.ReadAt(data, offset)
}

// measureColdLookups returns the disk requests and the time of FindNewest.
func measureColdLookups(t *testing.T, index *Index, keys []uint64, expected map[uint64]uint64) (requestCount int, elapsed time.Duration) {
	for _, source := range index.runs {
		original := source.pages.File
		source.pages.File = slowFile{File: original, arrivalTimes: make(map[int64]time.Time), requestCount: &requestCount}
		source.filter.File = source.pages.File
		defer func() { source.pages.File, source.filter.File = original, original }()
	}
	startTime, actual := time.Now(), make(map[int]uint64)
	require.NoError(t, index.FindNewest(keys, func(keyIndex int, value uint64) { actual[keyIndex] = value }))
	for keyIndex, key := range keys {
		if actual[keyIndex] != expected[key] {
			t.Fatalf("key %d has the value %d, expected %d", key, actual[keyIndex], expected[key])
		}
	}
	return requestCount, time.Since(startTime)
}

func TestMapBeyondItsFilterMemoryTakesOneOverlappedReadForEachKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, addedCount, lookupCount = 400_000, 8000, 100
		random, keys, expected := rand.New(rand.NewPCG(4, 4)), make([]uint64, keyCount), make(map[uint64]uint64)
		for index := range keys {
			keys[index] = random.Uint64()
		}
		index := openIndex(t, memfs.New(), Options{FanIn: 4, KeepsNewest: true, FilterMemoryBytes: keyCount / 2}, nil)
		for step := range 2 * keyCount / addedCount {
			records := make([]Record, addedCount)
			for slot := range records {
				records[slot] = Record{Key: keys[(step*addedCount+slot)%keyCount], Value: uint64(step + 1)}
				expected[records[slot].Key] = records[slot].Value
			}
			require.NoError(t, errors.Join(index.Add(records), index.Merge(t.Context())))
			sample := make([]uint64, lookupCount)
			for slot := range sample {
				sample[slot] = keys[random.IntN(keyCount)]
			}
			if requestCount, elapsed := measureColdLookups(t, index, sample, expected); requestCount > lookupCount*11/10 || elapsed > lookupCount/10*diskLatency {
				t.Fatalf("%d lookups in %d runs take %d requests and %s after step %d", lookupCount, len(index.runs), requestCount, elapsed, step)
			}
		}
	})
}

func TestMergeOfManyRunsKeepsTheNewestValues(t *testing.T) {
	for runCount := 2; runCount < 20; runCount++ {
		random, expected := rand.New(rand.NewPCG(5, uint64(runCount))), make(map[uint64]uint64)
		index, keys := openIndex(t, memfs.New(), Options{FanIn: 100, KeepsNewest: true, FilterMemoryBytes: 1}, nil), generateKeys(random)
		for range runCount {
			records := []Record{{Key: math.MaxUint64, Value: random.Uint64()}}
			for _, slot := range random.Perm(len(keys) - 2)[:300+random.IntN(900)] {
				records = append(records, Record{Key: keys[2+slot], Value: random.Uint64()})
			}
			for _, record := range records {
				expected[record.Key] = record.Value
			}
			require.NoError(t, index.Add(records))
		}
		require.NoError(t, index.Merge(t.Context()))
		index, keys = reopenIndex(t, index), slices.Concat(keys, keys[:keysPerLock])
		actual := make(map[uint64]uint64)
		require.NoError(t, index.FindNewest(keys, func(keyIndex int, value uint64) { actual[keys[keyIndex]] = value }))
		if len(index.runs) != 1 || index.runs[0].RecordCount != uint64(len(expected)) || !maps.Equal(actual, expected) {
			t.Fatalf("%d runs become %d, in which %d keys are found, expected 1 with the newest values of %d", runCount, len(index.runs), len(actual), len(expected))
		}
	}
}

func TestFailedMergeKeepsItsInputs(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(6, 6)), memfs.New()
	index, keys := openIndex(t, disk, Options{FanIn: 2, KeepsNewest: true, FilterMemoryBytes: 1 << 20}, nil), make([]uint64, 8*recordsPerChunk)
	for range 2 {
		records := make([]Record, len(keys))
		for slot := range records {
			keys[slot] = random.Uint64()
			records[slot] = Record{Key: keys[slot], Value: uint64(slot)}
		}
		require.NoError(t, index.Add(records))
	}
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	cancelErr := index.Merge(cancelled)
	pages := &index.runs[0].pages
	offset, original := pages.Offset+int64(index.runs[0].countPages()/2)*pageBytes, make([]byte, 8)
	require.Value(pages.File.ReadAt(original, offset))
	require.Value(pages.File.WriteAt(make([]byte, 8), offset))
	if damageErr := index.Merge(t.Context()); !errors.Is(cancelErr, context.Canceled) || !errors.Is(damageErr, store.ErrDamaged) || len(index.runs) != 2 {
		t.Fatalf("merges fail with %v and %v, and leave %d runs, expected a cancellation, damage and 2", cancelErr, damageErr, len(index.runs))
	}
	require.Value(pages.File.WriteAt(original, offset))
	require.NoError(t, index.Merge(t.Context()))
	foundCount := 0
	require.NoError(t, index.FindNewest(keys, func(keyIndex int, value uint64) {
		if value == uint64(keyIndex) {
			foundCount++
		}
	}))
	if foundCount != len(keys) || len(index.runs) != 1 || index.runs[0].RecordCount != uint64(2*len(keys)) {
		t.Errorf("%d runs have %d of the newest keys, expected 1 with %d", len(index.runs), foundCount, len(keys))
	}
}
