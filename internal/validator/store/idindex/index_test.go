package idindex

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/keytable"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func hashKey(key protocol.TransferKey) uint64 {
	var input [18]byte
	binary.BigEndian.PutUint16(input[copy(input[:], key.ID[:]):], uint16(key.Firm))
	digest := sha256.Sum256(input[:])
	return binary.BigEndian.Uint64(digest[:])
}

// deriveRandomKey returns the key with the given number, so that a test need not hold the keys.
func deriveRandomKey(number uint64) (key protocol.TransferKey) {
	random := rand.NewPCG(number, number*0x9e3779b97f4a7c15)
	binary.BigEndian.PutUint64(key.ID[:], random.Uint64())
	binary.BigEndian.PutUint64(key.ID[8:], random.Uint64())
	key.Firm = protocol.FirmID(random.Uint64() % 60)
	return key
}

// deriveOrderedKey returns a UUIDv7, of which 4 share a millisecond.
func deriveOrderedKey(number uint64) protocol.TransferKey {
	key := deriveRandomKey(number)
	binary.BigEndian.PutUint64(key.ID[:], (1_800_000_000_000+number/4)<<16|0x7000|uint64(key.ID[7]))
	key.ID[8] = key.ID[8]&0x3f | 0x80
	return key
}

type countingFS struct {
	vfs.FS
	readCount *atomic.Int64
}

type countingFile struct {
	vfs.File
	readCount *atomic.Int64
}

func (c countingFS) Create(path string) (vfs.File, error) {
	file, err := c.FS.Create(path)
	return countingFile{file, c.readCount}, err
}

func (c countingFS) Open(path string) (vfs.File, error) {
	file, err := c.FS.Open(path)
	return countingFile{file, c.readCount}, err
}

func (c countingFile) ReadAt(data []byte, offset int64) (int, error) {
	c.readCount.Add(1)
	return c.File.ReadAt(data, offset)
}

type fixture struct {
	*Index
	t         testing.TB
	readCount atomic.Int64
}

func openFixture(t testing.TB, disk vfs.FS, directory string, options Options, state State) *fixture {
	f := &fixture{t: t}
	disk = countingFS{disk, &f.readCount}
	f.Index = require.Value(Open(disk, directory, require.Value(keytable.Open(disk, directory)), options, state))
	return f
}

func (f *fixture) writeKeys(firstRow, endRow uint64, deriveKey func(uint64) protocol.TransferKey) {
	keys := make([]protocol.TransferKey, endRow-firstRow)
	for index := range keys {
		keys[index] = deriveKey(firstRow + uint64(index))
	}
	require.NoError(f.t, f.keys.Write(firstRow, keys))
}

func (f *fixture) addKeys(count uint64, deriveKey func(uint64) protocol.TransferKey) {
	endRow := f.GetEndRow() + count
	f.writeKeys(f.GetEndRow(), endRow, deriveKey)
	require.NoError(f.t, errors.Join(f.Extend(f.t.Context(), endRow), f.Merge(f.t.Context())))
}

func (f *fixture) findRows(firstNumber, endNumber uint64, deriveKey func(uint64) protocol.TransferKey) ([]uint64, error) {
	var keys []protocol.TransferKey
	var hashes []uint64
	for number := firstNumber; number < endNumber; number++ {
		keys = append(keys, deriveKey(number))
		hashes = append(hashes, f.options.HashKey(keys[len(keys)-1]))
	}
	rows := slices.Repeat([]uint64{NoRow}, len(keys))
	return rows, f.FindRows(keys, hashes, rows)
}

// requireRows checks that exactly the keys below GetEndRow are found.
func (f *fixture) requireRows(firstNumber, endNumber uint64, deriveKey func(uint64) protocol.TransferKey) {
	f.t.Helper()
	for index, row := range require.Value(f.findRows(firstNumber, endNumber, deriveKey)) {
		number := firstNumber + uint64(index)
		expected := number
		if number >= f.GetEndRow() || deriveKey(number) == keytable.NoKey {
			expected = NoRow
		}
		if row != expected {
			f.t.Fatalf("key %d has row %d, expected %d", number, row, expected)
		}
	}
}

// deriveMixedKey also gives rows without a key, and UUIDv7 whose timestamps are far out of order.
func deriveMixedKey(number uint64) protocol.TransferKey {
	switch number % 7 {
	case 0:
		return keytable.NoKey
	case 1:
		return deriveOrderedKey(number * 700)
	case 2:
		return deriveOrderedKey(1<<32 - number*700)
	}
	return deriveRandomKey(number)
}

func TestIndexFindsExactlyItsKeys(t *testing.T) {
	for name, hash := range map[string]func(protocol.TransferKey) uint64{
		"uniform":   hashKey,
		"colliding": func(key protocol.TransferKey) uint64 { return hashKey(key) &^ (1<<52 - 1) },
		"clustered": func(key protocol.TransferKey) uint64 { return hashKey(key) | 7<<61 },
	} {
		t.Run(name, func(t *testing.T) {
			random, disk, options := rand.New(rand.NewPCG(1, 2)), memfs.New(), Options{HashKey: hash, HotRecordCount: 1500}
			f := openFixture(t, disk, "/", options, State{})
			for step := range 100 {
				f.addKeys([]uint64{1, 30, 1 + random.Uint64N(500)}[random.IntN(3)], deriveMixedKey)
				f.requireRows(f.GetEndRow()-min(f.GetEndRow(), 100), f.GetEndRow()+100, deriveMixedKey)
				if step%9 == 0 {
					state, removeObsolete := f.GetState()
					require.NoError(t, errors.Join(removeObsolete(), f.keys.Sync(), disk.SyncDirectory("/")))
					disk = disk.Crash(nil)
					f = openFixture(t, disk, "/", options, state)
				}
			}
			f.requireRows(0, f.GetEndRow()+1000, deriveMixedKey)
		})
	}
}

func TestAbsentKeysCostBoundedReads(t *testing.T) {
	const lookupCount = 4000
	for _, test := range []struct {
		name           string
		deriveKey      func(uint64) protocol.TransferKey
		maxReadsPerKey float64
	}{{"random", deriveRandomKey, 2.1}, {"time-ordered", func(number uint64) protocol.TransferKey {
		key := deriveOrderedKey(number * 200)
		key.Firm = 1
		return key
	}, 0.02}} {
		f := openFixture(t, memfs.New(), "/", Options{HashKey: hashKey, HotRecordCount: 8000}, State{})
		for range 150 {
			f.addKeys(1000, test.deriveKey)
			// The IDs of a minute that began before the last cold merge still need reads.
			firstNumber, readsBefore := f.GetEndRow()+2000, f.readCount.Load()
			f.requireRows(firstNumber, firstNumber+lookupCount, test.deriveKey)
			if readsPerKey := float64(f.readCount.Load()-readsBefore) / lookupCount; readsPerKey > test.maxReadsPerKey {
				t.Fatalf("an absent %s key costs %.2f reads among %d, expected at most %.2f", test.name, readsPerKey, f.GetEndRow(), test.maxReadsPerKey)
			}
		}
	}
}

func TestDamagedRunGivesNoWrongAnswer(t *testing.T) {
	disk := memfs.New()
	f := openFixture(t, disk, "/", Options{HashKey: hashKey, HotRecordCount: 100}, State{})
	f.addKeys(5000, deriveRandomKey)
	for _, path := range disk.ListFiles("/") {
		if strings.Contains(path, filePrefix) {
			disk.Damage(path, func(data []byte) []byte { data[len(data)/2]++; return data })
		}
	}
	if _, err := f.findRows(0, 5000, deriveRandomKey); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("error is %v, expected damage", err)
	}
}

func TestLookupsContinueDuringMerges(t *testing.T) {
	f := openFixture(t, memfs.New(), "/", Options{HashKey: hashKey, HotRecordCount: 500}, State{})
	f.addKeys(200, deriveRandomKey)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range 200 {
			f.addKeys(100, deriveRandomKey)
		}
	}()
	for {
		select {
		case <-done:
			return
		default:
			f.requireRows(0, 200, deriveRandomKey)
		}
	}
}

func TestKeysThatArriveDuringALongMergeKeepTheirFilters(t *testing.T) {
	const hotRecordCount = 1000
	f := openFixture(t, memfs.New(), "/", Options{HashKey: hashKey, HotRecordCount: hotRecordCount}, State{})
	f.addKeys(5000, deriveRandomKey)
	// No Merge runs, as if one were still busy with the first run.
	for range 100 {
		endRow := f.GetEndRow() + 100
		f.writeKeys(f.GetEndRow(), endRow, deriveRandomKey)
		require.NoError(t, errors.Join(f.Extend(t.Context(), endRow), f.mergeLaterRuns(t.Context(), 5000)))
		if runs := f.view.Load().runs; slices.ContainsFunc(runs[min(2, len(runs)):], func(source *run) bool { return source.filter == nil }) {
			t.Fatalf("at row %d, more than one of the later runs lacks a filter", endRow)
		}
	}
	f.requireRows(0, f.GetEndRow()+100, deriveRandomKey)
}
