package sortedruns

import (
	"bytes"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
)

func openIndex(t testing.TB, disk *memfs.FS, options Options, runs []RunInfo) *Index {
	options.Name = "test"
	index, err := Open(disk, "/", options, runs)
	require.NoError(t, err)
	return index
}

// reopenIndex stores the list of runs as an owner does, and opens it after a power loss.
func reopenIndex(t *testing.T, index *Index) *Index {
	runs, removeObsolete := index.ListRuns()
	disk := index.fileSystem.(*memfs.FS)
	require.NoError(t, errors.Join(removeObsolete(), disk.SyncDirectory("/"), index.Close()))
	if files := disk.ListFiles("/"); len(files) != len(runs) {
		t.Fatalf("files are %v, expected %d", files, len(runs))
	}
	return openIndex(t, disk.Crash(nil), index.options, runs)
}

func findAll(t *testing.T, index *Index, key uint64) (values []uint64) {
	require.NoError(t, index.Find(key, func(value uint64) bool {
		values = append(values, value)
		return true
	}))
	return values
}

// generateKeys mixes uniform keys with clustered and extreme ones, which defeat interpolation.
func generateKeys(random *rand.Rand) []uint64 {
	keys := []uint64{0, math.MaxUint64}
	for index := range uint64(1000) {
		keys = append(keys, random.Uint64(), 1<<40+index)
	}
	return keys
}

func TestMultimapMatchesModel(t *testing.T) {
	for _, filterMemoryBytes := range []int{0, 1, 4000, 1 << 20} {
		random := rand.New(rand.NewPCG(uint64(filterMemoryBytes), 1))
		index := openIndex(t, memfs.New(), Options{FanIn: 3, FilterMemoryBytes: filterMemoryBytes}, nil)
		keys, expected, nextValue := generateKeys(random), make(map[uint64][]uint64), uint64(0)
		for step := range 35 {
			records := make([]Record, []int{1, recordsPerPage, 64 * recordsPerPage, random.IntN(900)}[random.IntN(4)])
			for slot := range records {
				key := keys[random.IntN(1+random.IntN(1+random.IntN(len(keys))))]
				records[slot], expected[key] = Record{key, nextValue}, append(expected[key], nextValue)
				nextValue++
			}
			if require.NoError(t, index.Add(records)); step%7 < 2 {
				require.NoError(t, index.Merge(context.Background()))
				index = reopenIndex(t, index)
			}
		}
		residentBytes := 0
		for _, current := range index.runs {
			residentBytes += len(current.residentFilter)
		}
		if residentBytes > filterMemoryBytes || len(index.runs) > 14 {
			t.Errorf("%d runs hold %d bytes of filters, expected at most 14 and %d", len(index.runs), residentBytes, filterMemoryBytes)
		}
		for _, key := range keys {
			values := expected[key]
			if actual := findAll(t, index, key); !slices.Equal(slices.Sorted(slices.Values(actual)), values) {
				t.Fatalf("key %d has %d values, expected %d", key, len(actual), len(values))
			}
			start, end, limit := random.Uint64N(nextValue), random.Uint64N(nextValue+1), 1+random.IntN(100)
			first, _ := slices.BinarySearch(values, start)
			count, _ := slices.BinarySearch(values, end)
			if actual, err := index.ListValues(key, start, end, limit); err != nil || !slices.Equal(actual, values[first:max(first, min(count, first+limit))]) {
				t.Fatalf("key %d from %d to %d gives %v with error %v", key, start, end, actual, err)
			}
			if actual, exists, err := index.FindLastValue(key, end); err != nil || exists != (count > 0) || exists && actual != values[count-1] {
				t.Fatalf("the last value of key %d before %d is %d with error %v", key, end, actual, err)
			}
		}
	}
}

func TestMapKeepsTheNewestValue(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	index := openIndex(t, memfs.New(), Options{FanIn: 4, KeepsNewest: true, FilterMemoryBytes: 1 << 20}, nil)
	keys, expected := generateKeys(random), make(map[uint64]uint64)
	for step := 1; step <= 16; step++ {
		var records []Record
		for _, slot := range random.Perm(len(keys))[:700] {
			expected[keys[slot]] = random.Uint64()
			records = append(records, Record{keys[slot], expected[keys[slot]]})
		}
		require.NoError(t, errors.Join(index.Add(records), index.Merge(context.Background())))
		for key, value := range expected {
			if actual := findAll(t, index, key); actual[0] != value || step == 16 && len(actual) != 1 {
				t.Fatalf("key %d has values %v after step %d, expected %d first", key, actual, step, value)
			}
		}
	}
}

func TestFilterRejectsMostAbsentKeysAndALargeRunSyncsInParts(t *testing.T) {
	random, disk := rand.New(rand.NewPCG(3, 3)), memfs.New()
	index := openIndex(t, disk, Options{FanIn: 4, FilterMemoryBytes: 1 << 30}, nil)
	records := make([]Record, recordsPerSync+1)
	for slot := range records {
		records[slot].Key = random.Uint64()
	}
	syncCount := 0
	disk.SetHook(func(operation, _ string) error {
		if operation == "sync" {
			syncCount++
		}
		return nil
	})
	require.NoError(t, index.Add(records))
	passCount := 0
	for range 100_000 {
		if index.runs[0].mayContain(random.Uint64()) {
			passCount++
		}
	}
	if passCount > 700 || syncCount != 2 {
		t.Fatalf("%d of 100000 absent keys pass after %d syncs, expected about 500 and 2", passCount, syncCount)
	}
}

// FuzzReadRun gives the pages valid checksums, so that unsorted records reach the search. No run is empty.
func FuzzReadRun(f *testing.F) {
	f.Add(bytes.Repeat([]byte{1, 2, 3}, pageBytes), uint16(130), uint64(7))
	f.Fuzz(func(t *testing.T, data []byte, recordCount uint16, key uint64) {
		disk := memfs.New()
		file, err := disk.Create("/test-0000000001.run")
		require.NoError(t, err)
		require.NoError(t, (&store.Table{File: file, RowBytes: pageBytes}).Write(0, bytes.Clone(data[:len(data)-len(data)%pageBytes])))
		index, err := Open(disk, "/", Options{Name: "test", FanIn: 2}, []RunInfo{{ID: 1, RecordCount: max(uint64(recordCount), 1), MaxValue: math.MaxUint64}})
		if errors.Is(err, store.ErrDamaged) {
			return // The file is too short for recordCount.
		}
		require.NoError(t, err)
		_, listErr := index.ListValues(key, 0, math.MaxUint64, 100)
		_, _, lastErr := index.FindLastValue(key, key)
		if err := errors.Join(listErr, lastErr); err != nil && !errors.Is(err, store.ErrDamaged) {
			t.Fatal(err)
		}
	})
}
