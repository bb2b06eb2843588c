package statetable

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// model is the rows that have a value.
type model map[Key][]byte

func (m model) setRow(row Row) {
	if m[row.Key] = row.Value; row.IsTombstone() {
		delete(m, row.Key)
	}
}

func (m model) listRows(keys Range, limit int) (rows []Row) {
	for _, key := range slices.SortedFunc(maps.Keys(m), Key.Compare) {
		if key.Compare(keys.Start) >= 0 && key.Compare(keys.End) < 0 && len(rows) < limit {
			rows = append(rows, Row{Key: key, Value: m[key]})
		}
	}
	return rows
}

func requireRows(t *testing.T, actual, expected []Row) {
	t.Helper()
	if !bytes.Equal(AppendRows(nil, actual), AppendRows(nil, expected)) {
		t.Fatalf("%d rows differ from the %d expected ones", len(actual), len(expected))
	}
}

func generateKey(random *rand.Rand) Key {
	return Key{
		Kind: Kind(random.IntN(3)), Firm: protocol.FirmID(random.IntN(3)), Counterparty: protocol.FirmID(random.IntN(2)),
		High: -random.Uint64N(2), Low: random.Uint64N(100) - 50,
	}
}

func generateRow(random *rand.Rand) Row {
	length := []int{0, 0, 1, 8, MaxValueBytes}[random.IntN(5)]
	return Row{Key: generateKey(random), Value: bytes.Repeat([]byte{byte(random.Uint32())}, length)}
}

func reopenRuns(t *testing.T, disk *memfs.FS, table *Runs) *Runs {
	runs, removeObsolete := table.ListRuns()
	require.NoError(t, errors.Join(removeObsolete(), table.Close()))
	if names := disk.ListFiles("/"); len(names) != len(runs) {
		t.Fatalf("the files are %v, expected those of %v", names, runs)
	}
	return require.Value(Open(disk, "/", runs))
}

func TestTableAnswersLikeAMap(t *testing.T) {
	t.Parallel()
	random, disk, expected := rand.New(rand.NewPCG(1, 1)), memfs.New(), make(model)
	table := require.Value(Open(disk, "/", nil))
	for step := range 120 {
		// Two blocks alternate between changes and iteration, and are then flushed.
		blocks := []*Changes{new(Changes), nil, new(Changes)}
		for _, changes := range []*Changes{blocks[0], blocks[0], blocks[2], blocks[2]} {
			for range random.IntN(1 << random.IntN(10)) {
				row := generateRow(random)
				changes.SetRow(row)
				expected.setRow(row)
			}
			changes.SortKeys()
			keys, limit := Range{Start: generateKey(random), End: generateKey(random)}, 1+random.IntN(500)
			requireRows(t, require.Value(table.ListRows(keys, limit, blocks)), expected.listRows(keys, limit))
		}
		require.NoError(t, table.Add(Merge(blocks[0].IterateRange(AllKeys), blocks[2].IterateRange(AllKeys))))
		switch {
		case step == 70:
			require.NoError(t, table.Clear())
			clear(expected)
		case step%7 == 0:
			table = reopenRuns(t, disk, table)
		case step%2 == 0:
			require.NoError(t, table.Merge(t.Context()))
		}
		for range 100 {
			key := generateKey(random)
			if value := require.Value(table.FindValue(key)); !bytes.Equal(value, expected[key]) {
				t.Fatalf("at step %d, row %s is %x, expected %x", step, key, value, expected[key])
			}
		}
	}
	requireRows(t, require.Value(table.ListRows(AllKeys, math.MaxInt, nil)), expected.listRows(AllKeys, math.MaxInt))
}

func TestNextKeyCarriesIntoEachField(t *testing.T) {
	const top, topFirm = math.MaxUint64, math.MaxUint16
	for key, expected := range map[Key]Key{
		{1, 2, 3, 4, 5}:                 {1, 2, 3, 4, 6},
		{1, 2, 3, 4, top}:               {1, 2, 3, 5, 0},
		{1, 2, 3, top, top}:             {1, 2, 4, 0, 0},
		{1, 2, topFirm, top, top}:       {1, 3, 0, 0, 0},
		{1, topFirm, topFirm, top, top}: {2, 0, 0, 0, 0},
	} {
		if next := key.Next(); next != expected || key.Compare(next) != -1 {
			t.Errorf("the key after %s is %s, expected %s", key, next, expected)
		}
	}
}

// generateRows returns the rows with the numbers from start to before end.
func generateRows(start, end uint64, value []byte) Iterator {
	return func() (Row, bool, error) {
		start++
		return Row{Key: Key{Low: start - 1}, Value: value}, start <= end, nil
	}
}

func TestQueueKeepsFewRunsAndLittleSpaceAndIsReadDuringMerges(t *testing.T) {
	t.Parallel()
	const stepRows, liveSteps, stepCount = 300, 20, 300
	table, value := require.Value(Open(memfs.New(), "/", nil)), make([]byte, 60)
	livePageCount := uint64(liveSteps * stepRows * (keyBytes + 1 + len(value)) / maxPageRowBytes)
	for step := range uint64(stepCount) {
		start, first := step*stepRows, (max(step+1, liveSteps)-liveSteps)*stepRows
		require.NoError(t, table.Add(Merge(generateRows(max(first, stepRows)-stepRows, first, nil), generateRows(start, start+stepRows, value))))
		var merge sync.WaitGroup
		var mergeErr error
		merge.Go(func() { mergeErr = table.Merge(t.Context()) })
		rows, err := table.ListRows(AllKeys, 1, nil)
		merge.Wait()
		require.NoError(t, errors.Join(err, mergeErr))
		requireRows(t, rows, []Row{{Key: Key{Low: first}, Value: value}})
		var pageCount uint64
		for _, source := range table.runs {
			pageCount += source.PageCount
		}
		if pageCount > 3*livePageCount || len(table.runs) > bits.Len64(pageCount)+minMergeInputs {
			t.Fatalf("at step %d, %d runs have %d pages, for rows that fill %d", step, len(table.runs), pageCount, livePageCount)
		}
	}
}

func TestTreeOfThreeLevelsFindsEveryRow(t *testing.T) {
	t.Parallel()
	table, value := require.Value(Open(memfs.New(), "/", nil)), make([]byte, MaxValueBytes)
	const rowCount = 6000
	require.NoError(t, table.Add(generateRows(1, rowCount+1, value)))
	if root := require.Value(table.runs[0].readPage(table.runs[0].PageCount - 1)); root.level != 2 {
		t.Fatalf("the root has level %d, expected 2", root.level)
	}
	for number := range uint64(rowCount + 2) {
		key := Key{Low: number}
		if exists := require.Value(table.FindValue(key)) != nil; exists != (number >= 1 && number <= rowCount) {
			t.Fatalf("row %d exists: %t", number, exists)
		}
		expected := require.Value(generateRows(max(number, 1), rowCount+1, value).ReadRows(2))
		requireRows(t, require.Value(table.ListRows(Range{Start: key, End: MaxKey}, 2, nil)), expected)
	}
}

func TestDamageOfAnyPageIsReported(t *testing.T) {
	t.Parallel()
	disk := memfs.New()
	table := require.Value(Open(disk, "/", nil))
	require.NoError(t, errors.Join(table.Add(generateRows(0, 100, make([]byte, 200))), disk.SyncDirectory("/")))
	runs, _ := table.ListRuns()
	for page := range int(runs[0].PageCount) {
		for name, damage := range map[string]func([]byte) []byte{
			"a flipped bit": func(data []byte) []byte { data[page*pageBytes+50] ^= 1; return data },
			"a truncation":  func(data []byte) []byte { return data[:page*pageBytes] },
		} {
			damaged := disk.Crash(nil)
			damaged.Damage(table.getPath(runs[0].ID), damage)
			opened, err := Open(damaged, "/", runs)
			if err == nil {
				_, err = opened.ListRows(AllKeys, math.MaxInt, nil)
			}
			if !errors.Is(err, store.ErrDamaged) {
				t.Errorf("%s in page %d gives error %v, expected ErrDamaged", name, page, err)
			}
		}
	}
}

// BenchmarkMillionRows reads a table of the size of a million reservations, in three runs.
func BenchmarkMillionRows(b *testing.B) {
	const rowCount = 1 << 20
	table, value := require.Value(Open(vfs.OS{}, b.TempDir(), nil)), make([]byte, 96)
	defer table.Close()
	b.Run("write", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, errors.Join(table.Clear(), table.Add(generateRows(0, rowCount*3/4, value)),
				table.Add(generateRows(rowCount*3/4, rowCount*7/8, value)), table.Add(generateRows(rowCount*7/8, rowCount, value))))
		}
	})
	for name, keyCount := range map[string]uint64{"find-cached": 100, "find-random": rowCount} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.Value(table.FindValue(Key{Low: rand.Uint64N(keyCount)}))
			}
		})
	}
	b.Run("list-1000", func(b *testing.B) {
		for b.Loop() {
			require.Value(table.ListRows(Range{Start: Key{Low: rand.Uint64N(rowCount)}, End: MaxKey}, 1000, nil))
		}
	})
}

func TestListingThatPassesManyTombstonesMakesTheNextMergeDropThem(t *testing.T) {
	t.Parallel()
	const rowCount, deletedCount = 8 * maxPassedTombstones, maxPassedTombstones + 1
	table := require.Value(Open(memfs.New(), "/", nil))
	require.NoError(t, errors.Join(table.Add(generateRows(0, rowCount, []byte{1})), table.Add(generateRows(0, deletedCount, nil))))
	for _, step := range []struct{ start, expectedRunCount int }{{1, 2}, {0, 1}, {0, 1}} {
		rows := require.Value(table.ListRows(Range{Start: Key{Low: uint64(step.start)}, End: MaxKey}, 1, nil))
		requireRows(t, rows, []Row{{Key: Key{Low: deletedCount}, Value: []byte{1}}})
		if require.NoError(t, table.Merge(t.Context())); len(table.runs) != step.expectedRunCount || table.NeedsFullMerge() {
			t.Fatalf("a listing from row %d leaves %d runs, expected %d", step.start, len(table.runs), step.expectedRunCount)
		}
	}
}
