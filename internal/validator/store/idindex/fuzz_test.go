package idindex

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
)

// FuzzRunPages checks that a run returns its records however their hashes cluster. Each page has a checksum, so the
// decoder gets only what the writer wrote.
func FuzzRunPages(f *testing.F) {
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff\x00\x00\x00\x00\x00\x00\x00\x00"), uint8(200), uint32(1))
	f.Add([]byte("12345678abcdefgh"), uint8(0), uint32(1<<31))
	f.Fuzz(func(t *testing.T, hashes []byte, repeatCount uint8, rowStep uint32) {
		var expected []record
		for encoded := range slices.Chunk(hashes[:min(len(hashes), 512)&^7], 8) {
			for range int(repeatCount) + 1 {
				expected = append(expected, record{hash: binary.BigEndian.Uint64(encoded) >> (64 - hashBits), row: uint64(len(expected)) * (uint64(rowStep) + 1)})
			}
		}
		if len(expected) == 0 {
			return
		}
		target := &run{
			RunInfo: RunInfo{EndRow: expected[len(expected)-1].row + 1, RecordCount: uint64(len(expected))},
			pages:   store.Table{File: require.Value(memfs.New().Create("/run")), Name: "run", RowBytes: pageBytes},
		}
		target.chooseLayout()
		slices.SortStableFunc(expected, func(left, right record) int { return cmp.Compare(left.hash, right.hash) })
		writer := newRunWriter(target)
		for _, added := range expected {
			writer.addRecord(added)
		}
		require.NoError(t, writer.finishRun())
		var scanned, matches []record
		for reader := newRunReader(target); len(require.Value(reader.readRecords())) > 0; {
			scanned = append(scanned, reader.decoded...)
		}
		for len(matches) < len(expected) {
			matchCount := len(matches)
			if matches = require.Value(target.appendMatches(matches, expected[matchCount].hash, new(lookupWindow))); len(matches) == matchCount {
				break
			}
		}
		if !slices.Equal(scanned, expected) || !slices.Equal(matches, expected) {
			t.Errorf("a scan gives %d records and lookups %d, expected the same %d", len(scanned), len(matches), len(expected))
		}
	})
}
